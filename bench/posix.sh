#!/bin/bash
# Runs the FUSE workloads of docs/performance.md on a new cluster with 6 data servers,
# 2 copies and 4 mounts, and prints one line for each. Needs root and 30 GiB of disk.
#
# Usage: bench/posix.sh SYSTEM DIRECTORY [WORKLOAD...]
#   SYSTEM     mirrorfs, or a peer with a script in PEERS: gluster, ceph, moosefs, seaweedfs
#   WORKLOAD   stream, append_4k, append_64k, create, metadata (the default, in this order), tasks, tools, ordered_writes, fair_share
# Environment: MIRRORFS and POSIXLOAD (programs; default: on PATH), PEERS (directory of the
# peer scripts; required for a peer), RUNS (3), METADATA_RUNS (1 to 2; default 1), DURATION (10s).
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 SYSTEM DIRECTORY [WORKLOAD...]" >&2; exit 2; }
system=$1
directory=$(realpath -m "$2")
workloads=("${@:3}")
((${#workloads[@]})) || workloads=(stream append_4k append_64k create metadata)
[[ ! -e $directory ]] || { echo "DIRECTORY $directory must not exist" >&2; exit 2; }

if [[ $system == mirrorfs ]]; then
  data_directory=$directory
  start_cluster() { "${MIRRORFS:-mirrorfs}" up "$directory" --data-servers 6 --mounts 4 --detach; }
  stop_cluster() { "${MIRRORFS:-mirrorfs}" down "$directory" && rm -rf --one-file-system "$directory"; }
else
  data_directory=$directory/data
  peer_script=${PEERS:?PEERS must name the directory of the peer scripts}/$system.sh
  start_cluster() { "$peer_script" up "$directory" 4; }
  stop_cluster() { "$peer_script" down "$directory"; }
fi

# run_load prints the rates, the 99th percentile, and every error count that is not 0.
run_load() {
  timeout -k 5 240 "${POSIXLOAD:-posixload}" -runs "${RUNS:-3}" -duration "${DURATION:-10s}" -verify-delay 1.1s "$@" "$directory"/mount/* 2>&1 |
    sed -E '/load started/d; s/^[0-9/]+ [0-9:]+ //; s/ (confirmed|elapsed_s|max_ms|p50_ms)=[^ ]+//g
      s/ [a-z_]+=0(\.0)?(\(0\.0-0\.0\))?( |$)/ /g; s/ [a-z_]+=0(\.0)?(\(0\.0-0\.0\))?( |$)/ /g' || echo "posixload $*: exit status $?"
}

# The eviction visits every file below its directory, so this workload comes first.
measure_stream() { run_load -threads 8 -evict "$data_directory" stream; }
measure_append_4k() { run_load -threads 256 -write-size 4096 append; }
measure_append_64k() { run_load -threads 256 -write-size 65536 append; }
measure_create() { run_load -threads 64 -write-size 16384 create; }

# The last mount has not seen the directory before "ls -l".
measure_metadata() {
  local TIMEFORMAT='ls_l_s=%R'
  run_load -runs "${METADATA_RUNS:-1}" -threads 64 metadata
  time ls -l "$directory"/mount/3/metadata-* >/dev/null
}

measure_tasks() { "${MIRRORFS:-mirrorfs}" bench tasks --workers 32 --duration "${DURATION:-10s}" "$directory"/mount/* | tr -s ' '; }

measure_fair_share() { "$(dirname "$0")/fair_share.sh" "$directory/mount/0" "$directory/mount/0"; }

# time_command NAME COMMAND... prints the seconds that COMMAND takes.
time_command() {
  local TIMEFORMAT="$1_s=%R"
  time "${@:2}" || echo "$1: exit status $?"
}

# The source tree is the package directory "crypto" of the Go distribution.
measure_tools() {
  local scratch
  scratch=$(mktemp -d)
  cp -r --no-preserve=mode "$(go env GOROOT)/src/crypto" "$scratch/source"
  tar -C "$scratch" -cf "$scratch/source.tar" source
  echo "entry_count=$(tar -tf "$scratch/source.tar" | wc -l)"
  cd "$directory/mount/0"
  time_command untar tar -xf "$scratch/source.tar"
  time_command rm rm -rf source
  # These options are the defaults of every user but root.
  time_command user_untar tar --no-same-owner --no-same-permissions -xf "$scratch/source.tar"
  time_command cp cp -r "$scratch/source/internal" cp
  time_command rsync rsync -a "$scratch/source/tls/" rsync
  time_command sqlite sqlite3 database "create table t(a); $(printf 'insert into t values(%d);' {1..50})"
  printf 'all: %s\n%%.o:\n\techo $@ >$@.tmp && mv $@.tmp $@\n' "$(echo {1..100}.o)" >Makefile
  time_command make make --silent --no-builtin-rules
  diff -rq "$scratch/source" "$directory/mount/1/source" || echo "diff: exit status $?"
  rm -r "$scratch"
}

# These writes must reach the data servers in order.
measure_ordered_writes() {
  local scratch
  scratch=$(mktemp -p /dev/shm)
  head -c 256M /dev/urandom >"$scratch"
  cd "$directory/mount/0"
  time_command write dd if="$scratch" of=written bs=128K conv=fsync status=none
  time_command append dd if="$scratch" of=appended bs=128K conv=fsync,notrunc oflag=append status=none
  time_command overwrite python3 -c '
import os, random
descriptor = os.open("written", os.O_WRONLY)
for index in random.Random(1).sample(range(250000), 2000):
    os.pwrite(descriptor, os.urandom(1000), index * 1000)
os.fsync(descriptor)'
  cmp "$scratch" "$directory/mount/1/appended" || echo "cmp: exit status $?"
  rm "$scratch"
}

for workload in "${workloads[@]}"; do
  declare -F "measure_$workload" >/dev/null || { echo "unknown WORKLOAD '$workload'" >&2; exit 2; }
done
trap 'stop_cluster >/dev/null' EXIT
start_cluster >/dev/null
for workload in "${workloads[@]}"; do
  echo "$system $workload: $("measure_$workload" 2>&1 | tr '\n' ' ')"
done
