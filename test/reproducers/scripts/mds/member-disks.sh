# Shared by the reproducers that fill the disks of members. They need a mount namespace of their own.
source "$(dirname "$0")/../lib/status.sh"

# Restarts the cluster with each member on a tmpfs of the size $1.
move_members_to_tmpfs() {
  local member
  members=($(run_command node list --json | jq -r '.[] | select(.kind == "mds").name'))
  mirrorfs down "$cluster_directory" >/dev/null
  trap '{ mirrorfs down "$cluster_directory"; for member in "${members[@]}"; do umount --lazy "$cluster_directory/$member"; done; } &>/dev/null; clean_up' EXIT
  for member in "${members[@]}"; do
    mv "$cluster_directory/$member" "$scratch_directory/$member" && mkdir "$cluster_directory/$member" &&
      mount -t tmpfs -o "size=$1,mode=700" none "$cluster_directory/$member" &&
      cp -a "$scratch_directory/$member/." "$cluster_directory/$member" || fail "setup failed: cannot move $member to a tmpfs"
  done
  start_cluster
}

# Leaves $2 MiB available on the disk of the member $1.
fill_disk() {
  local byte_count=$(($(df --output=avail -B1 "$cluster_directory/$1" | tail -1) - ($2 << 20)))
  ((byte_count <= 0)) || fallocate -l $byte_count "$(mktemp -p "$cluster_directory/$1" filler.XXXXXX)" || fail "setup failed: cannot fill the disk of $1"
}

wait_for_reserve() { wait_until test -s "$cluster_directory/$1/reserve" || fail "setup failed: $1 has no reserve file"; }
