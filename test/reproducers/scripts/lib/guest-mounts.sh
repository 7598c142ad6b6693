# With FUSE_KERNEL=6.1 or 6.12, `python3 -` runs its program in a guest with that kernel. The guest has
# its own FUSE mounts of the cluster, at the paths of the host's.
# shellcheck disable=SC2154
python3() {
  [[ $1 == - ]] || { command python3 "$@"; return; }
  shift
  cat >"$scratch_directory/guest-program.py"
  local address
  address=$(mirrorfs node list --cluster "$cluster_directory" | awk '$1 == "mds0" { print $4 }')
  # shellcheck disable=SC2016
  test/kernel/guest/run-guest --kernel "$FUSE_KERNEL" --timeout 600 --cpus 4 \
    env CONTROL="${CONTROL:-}" PATH="$PATH:/usr/sbin:/sbin" bash -ec '
      modprobe fuse
      for mount_point in "$1"/mount/*; do
        mirrorfs mount --connect-timeout 60s --mds-address "$0" "$mount_point" 2>/dev/null &
        until grep -qF " $mount_point fuse" /proc/self/mounts; do kill -0 $!; sleep 0.2; done
      done
      shift
      exec /usr/bin/python3 "$@"' "$address" "$cluster_directory" "$scratch_directory/guest-program.py" "$@" 2>&1
}
