#!/bin/bash
# Copies sets of files into and out of a new cluster through each interface, compares
# the result with the source, and prints the seconds of each direction as "in/out".
#
# Usage: bench/interfaces.sh DIRECTORY [SET...]
#   SET   small, medium, large, mix (default: all); see bench/treecopy
# Environment: MIRRORFS and TREECOPY (programs; default: on PATH). The local copies take
# 6 GiB in /dev/shm, so that only the servers use the disk.
set -euo pipefail
(($# >= 1)) || { echo "usage: $0 DIRECTORY [SET...]" >&2; exit 2; }
directory=$(realpath -m "$1")
sets=("${@:2}")
((${#sets[@]})) || sets=(small medium large mix)
[[ ! -e $directory ]] || { echo "DIRECTORY $directory must not exist" >&2; exit 2; }
mirrorfs=${MIRRORFS:-mirrorfs}
treecopy=${TREECOPY:-treecopy}
local_directory=$(mktemp -d -p /dev/shm)
TIMEFORMAT=%2R

upload_go_client() { "$treecopy" -cluster "$directory" upload "$1" "/$2"; }
download_go_client() { "$treecopy" -cluster "$directory" download "/$1" "$2"; }
upload_mirrorfs_cp() { "$mirrorfs" cp --cluster "$directory" -r "$1" "mirrorfs:/$2"; }
download_mirrorfs_cp() { "$mirrorfs" cp --cluster "$directory" -r "mirrorfs:/$1" "$2"; }
upload_fuse() { "$treecopy" upload "$1" "$directory/mount/0/$2"; }
download_fuse() { "$treecopy" download "$directory/mount/1/$1" "$2"; }
upload_fuse_cp() { cp -r "$1" "$directory/mount/0/$2"; }
download_fuse_cp() { cp -r "$directory/mount/1/$1" "$2"; }

# measure_seconds COMMAND... prints the elapsed time, and keeps the command's errors on stderr.
measure_seconds() { { time "$@" >/dev/null 2>&3; } 3>&2 2>&1; }

trap '"$mirrorfs" down "$directory" >/dev/null && rm -rf --one-file-system "$directory"; rm -rf "$local_directory"' EXIT
"$mirrorfs" up "$directory" --data-servers 6 --mounts 2 --detach >/dev/null
for set in "${sets[@]}"; do
  "$treecopy" generate "$set" "$local_directory/source"
  printf '%s:' "$set"
  for interface in go_client mirrorfs_cp fuse fuse_cp; do
    upload_seconds=$(measure_seconds "upload_$interface" "$local_directory/source" "$set-$interface")
    download_seconds=$(measure_seconds "download_$interface" "$set-$interface" "$local_directory/copy")
    diff -rq "$local_directory/source" "$local_directory/copy"
    printf ' %s=%s/%s' "$interface" "$upload_seconds" "$download_seconds"
    rm -r "$local_directory/copy"
    [[ $set != large ]] || rm -r "$directory/mount/0/$set-$interface"
  done
  echo
  rm -r "$local_directory/source"
done
