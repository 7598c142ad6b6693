#!/bin/bash
# Times rsync, make, SQLite and micromamba in a directory, such as one on a mount or on the local disk.
set -euo pipefail

if [ $# -ne 1 ] || [ -e "$1" ]; then
	echo "usage: $0 NEW_DIRECTORY" >&2
	exit 2
fi
mkdir "$1"
directory=$(realpath "$1")
trap 'rm -rf "$directory"' EXIT
cd "$directory"

time_command() {
	local TIMEFORMAT="$1: %R s"
	time "${@:2}" >/dev/null
}

# run_statements runs a printf format for the numbers from 1 to a count, each as its own transaction.
run_statements() {
	seq -f "$1" "$2" | sqlite3 -bail database
}

time_command "rsync, first copy" rsync -a /usr/include/linux include/
time_command "rsync, no change" rsync -a /usr/include/linux include/
time_command "rsync, checksums" rsync -ac /usr/include/linux include/

for index in $(seq 100); do
	printf '#include <linux/%s.h>\n' fs fuse bpf ethtool perf_event >"$index.c"
done
cat >Makefile <<'END'
CFLAGS = -Iinclude -MD
all: $(patsubst %.c,%.o,$(wildcard *.c))
-include *.d
END
time_command "make -j8, 100 files" make -j8
time_command "make, no change" make

sqlite3 database 'CREATE TABLE reads (id INTEGER PRIMARY KEY, bases)'
time_command "SQLite, 200 transactions" run_statements 'INSERT INTO reads VALUES (%g, randomblob(200));' 200
time_command "SQLite, 200,000 rows" sqlite3 database 'INSERT INTO reads SELECT value, randomblob(200) FROM generate_series(1001, 201000)'
time_command "SQLite, 1,000 queries" run_statements 'SELECT length(bases) FROM reads WHERE id = %g * 199;' 1000

if command -v micromamba >/dev/null; then
	# The first environment only fills the package cache.
	local_directory=$(mktemp -d)
	micromamba create -qy -c conda-forge -p "$local_directory/environment" python=3.12 >/dev/null
	rm -rf "$local_directory"
	time_command "micromamba create" micromamba create -qy --offline -c conda-forge -p "$directory/environment" python=3.12
fi
