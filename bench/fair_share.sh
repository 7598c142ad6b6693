#!/bin/bash
# Prints the rate of a writer that syncs each 4 KiB append, alone and beside 8 streams. Needs fio.
#
# Usage: bench/fair_share.sh WRITER_DIRECTORY STREAM_DIRECTORY [SECONDS]
set -euo pipefail
(($# >= 2)) || { echo "usage: $0 WRITER_DIRECTORY STREAM_DIRECTORY [SECONDS]" >&2; exit 2; }
seconds=${3:-2}

# run_fio FIELD OPTION... prints one field of fio's terse output: 48 is KiB/s, and 49 is writes/s.
run_fio() {
  fio --minimal --name="fair-share-$BASHPID" --rw=write --size=16G --fallocate=none --create_on_open=1 --unlink=1 \
    --refill_buffers --end_fsync=1 --group_reporting "${@:2}" | cut -d';' -f"$1"
}
measure_writer() { run_fio 49 --directory="$1" --bs=4k --fsync=1 --runtime="$seconds" "${@:2}"; }
measure_streams() { run_fio 48 --directory="$1" --bs=1M --direct=1 --numjobs=8 --runtime=$((seconds + 1)); }

writer_alone=$(measure_writer "$1")
streams_alone=$(measure_streams "$2")
exec 3< <(measure_streams "$2")
writer_together=$(measure_writer "$1" --startdelay=700ms)
read -r streams_together <&3
echo "writes_per_s=$writer_alone,$writer_together ($((100 * writer_together / writer_alone))%)" \
  "stream_mib_per_s=$((streams_alone / 1024)),$((streams_together / 1024))"
