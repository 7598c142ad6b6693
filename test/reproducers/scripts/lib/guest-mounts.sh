# With FUSE_KERNEL=6.1 or 6.12, `python3 -` runs its program in a guest with that kernel. The guest has
# its own FUSE mounts of the cluster, at the paths of the host's. GUEST_TIMEOUT limits the run, in seconds.
# GUEST_MOUNT_WRAPPER precedes the command of each mount, and the program finds their process IDs in GUEST_MOUNT_PIDS.
# shellcheck disable=SC2154
python3() {
  [[ $1 == - ]] || { command python3 "$@"; return; }
  shift
  cat >"$scratch_directory/guest-program.py"
  local exit_status console_log=$scratch_directory/guest-console.log
  # QEMU can panic a kernel that patches its code during the boot. Only such a boot is repeated, never the program.
  for _ in 1 2 3; do
    run_guest_program "$@" && return
    exit_status=$?
    grep -q "int3: 0000" "$console_log" && ! grep -q "guest program starts" "$console_log" || break
  done
  return "$exit_status"
}

run_guest_program() {
  local address timeout_seconds=${GUEST_TIMEOUT:-600}
  address=$(mirrorfs node list --cluster "$cluster_directory" | awk '$1 == "mds0" { print $4 }')
  # shellcheck disable=SC2016
  test/kernel/guest/run-guest --kernel "$FUSE_KERNEL" --timeout $((timeout_seconds + 30)) --cpus 4 --console-log "$console_log" \
    env DEADLINE=$((EPOCHSECONDS + timeout_seconds)) CONTROL="${CONTROL:-}" EXTRA_OPEN_FLAGS="${EXTRA_OPEN_FLAGS:-0}" ${RETRIES_EINTR:+"RETRIES_EINTR=$RETRIES_EINTR"} \
    WRAPPER="${GUEST_MOUNT_WRAPPER:-}" PATH="$PATH:/usr/sbin:/sbin" bash -ec '
      modprobe fuse
      for mount_point in "$1"/mount/*; do
        $WRAPPER mirrorfs mount --connect-timeout 60s --mds-address "$0" "$mount_point" 2>"/run/mount${mount_point##*/}.log" &
        mount_pids+=($!)
        until grep -qF " $mount_point fuse" /proc/self/mounts; do kill -0 $!; sleep 0.2; done
      done
      # At DEADLINE, the program stops and the mounts print their goroutines.
      ( (set +e; sleep $((DEADLINE - EPOCHSECONDS)); kill -STOP $$; kill -QUIT "${mount_pids[@]}"; sleep 5; cat /run/mount*.log) &)
      export GUEST_MOUNT_PIDS="${mount_pids[*]}"
      shift
      echo "<0>guest program starts" >/dev/kmsg
      exec /usr/bin/python3 "$@"' "$address" "$cluster_directory" "$scratch_directory/guest-program.py" "$@" 2>&1
}
