# start_restricted_mounts follows start_cluster. It adds two mounts that cannot read their callers' system calls:
# $scratch_directory/pid-namespace, as in a container, and $scratch_directory/no-ptrace.
# shellcheck disable=SC2154
start_restricted_mounts() {
  chmod 755 "$scratch_directory"
  trap 'umount --lazy "$scratch_directory"/{pid-namespace,no-ptrace}; wait; clean_up' EXIT
  start_wrapped_mount pid-namespace unshare --pid --fork
  start_wrapped_mount no-ptrace setpriv --bounding-set -sys_ptrace
}

start_wrapped_mount() {
  local name=$1 address
  shift
  address=$(mirrorfs node list --cluster "$cluster_directory" | awk '$1 == "mds0" { print $4 }')
  mkdir "$scratch_directory/$name"
  "$@" mirrorfs mount --mds-address "$address" "$scratch_directory/$name" 2>"$cluster_directory/logs/mount-$name.log" &
  until mountpoint -q "$scratch_directory/$name"; do kill -0 $! || fail "mirrorfs mount failed"; sleep 0.1; done
}
