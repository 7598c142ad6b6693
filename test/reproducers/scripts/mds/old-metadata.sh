# Shared by the reproducers that start the MDS on disks without the directory /saved.
control_nodes() { local name; for name in "${@:2}"; do control_node "$1" "$name"; done; }

list_process_ids() {
  mirrorfs node list --cluster "$cluster_directory" --json | jq '.[] | select(.name | IN($ARGS.positional[])) | .pid' --args "$@"
}

save_images() {
  local name process_ids=$(list_process_ids "$@")
  kill -STOP $process_ids || fail "pausing $* failed"
  for name; do cp -a "$cluster_directory/$name" "$scratch_directory/image-$name" || fail "copying $name failed"; done
  kill -CONT $process_ids
}

restore_images() {
  local name
  for name; do rm -r "${cluster_directory:?}/$name"; mv "$scratch_directory/image-$name" "$cluster_directory/$name"; done
}

has_reported_old_disk() { grep -qs "older than the data servers" "$cluster_directory"/logs/mds*.log; }

# The arguments are the members to start. IS_WAITING can name a command that recognizes another right result.
require_refusal_of_old_metadata() {
  local name stat_output
  for name; do mirrorfs node start --cluster "$cluster_directory" "$name" &>/dev/null & done
  local deadline=$((SECONDS + 120))
  until has_reported_old_disk || ${IS_WAITING:-false}; do
    ((SECONDS < deadline)) || fail "no member has reported its old disk"
    stat_output=$(timeout 8 mirrorfs stat --cluster "$cluster_directory" /saved 2>&1)
    [[ $stat_output == *"no such file"* ]] && { wait; fail "the old metadata was served: $stat_output"; }
  done
  wait
  echo "the old metadata was not served"
}

# Starts mds0 beside data servers that are as old. It must serve nothing, and stop once the current data server $1 returns.
require_stop_after_return() {
  mirrorfs node start --cluster "$cluster_directory" mds0 &>/dev/null
  local stat_output=$(timeout 8 mirrorfs stat --cluster "$cluster_directory" /saved 2>&1)
  [[ $stat_output != *"no such file"* ]] || fail "the old metadata was served: $stat_output"
  control_node start "$1"
  local deadline=$((SECONDS + 120))
  # If the witness still has the missing entries, the member replays them instead.
  until has_reported_old_disk || timeout 1 mirrorfs stat --cluster "$cluster_directory" /saved &>/dev/null; do
    ((SECONDS < deadline)) || fail "mds0 has not reported its old disk after the return of $1"
    sleep 0.1
  done
  [[ $(timeout 3 mirrorfs stat --cluster "$cluster_directory" /saved 2>&1) != *"no such file"* ]] || fail "the old metadata was served after the return of $1"
  echo "the old metadata was not served after the return of $1"
}
