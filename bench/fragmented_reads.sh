#!/usr/bin/env bash
# Counts the device reads for each MiB of a file that was made of synced 4 KiB appends
# beside 15 others, before and after the data servers have defragmented it.
#
# Usage, as root and with mirrorfs and fio on PATH: bench/fragmented_reads.sh DIRECTORY
#
# DIRECTORY must not exist. The cluster gets a loop device, so that no other program's reads count.
set -euo pipefail

readonly directory=${1:?usage: $0 DIRECTORY}
readonly file_mebibytes=16 defragmentation_seconds=130
readonly cluster=$directory/disk/cluster

remove_cluster() {
	mirrorfs down "$cluster" >/dev/null || true
	umount "$directory/disk"
	rm -r "$directory"
}

count_device_reads() { awk '{print $1}' "/sys/dev/block/$(mountpoint --fs-devno "$directory/disk")/stat"; }

measure_cold_read() {
	local label=$1 segment initial_count
	for segment in "$cluster"/ds*/segments/*; do
		dd if="$segment" iflag=nocache count=0 status=none || true # The cleaner may have removed it.
	done
	initial_count=$(count_device_reads)
	mirrorfs --cluster "$cluster" cp mirrorfs:/append.0.0 "$directory/$label" >/dev/null
	echo "$label: $(($(count_device_reads) - initial_count)) device reads for $file_mebibytes MiB"
}

mkdir "$directory" "$directory/disk"
truncate --size 8G "$directory/image"
mkfs.ext4 -q "$directory/image"
mount -o loop "$directory/image" "$directory/disk"
trap remove_cluster EXIT
mirrorfs up "$cluster" --data-servers 2 --mounts 1 --detach >/dev/null
fio --name=append --directory="$cluster/mount/0" --numjobs=16 --size="${file_mebibytes}M" --bs=4k --rw=write \
	--fsync=1 --fallocate=none --create_on_open=1 >/dev/null
measure_cold_read before
sleep "$defragmentation_seconds"
measure_cold_read after
cmp "$directory/before" "$directory/after"
