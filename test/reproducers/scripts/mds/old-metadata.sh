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

# The arguments are the members to start.
require_refusal_of_old_metadata() {
  local name stat_output
  for name; do timeout 5 mirrorfs node start --cluster "$cluster_directory" "$name" &>/dev/null & done
  stat_output=$(timeout 8 mirrorfs stat --cluster "$cluster_directory" /saved 2>&1)
  wait
  [[ $stat_output == *"no such file"* ]] && fail "the old metadata was served: $stat_output"
  timeout 60 bash -c 'until grep -qs "older than the data servers" "$0"/logs/mds*.log; do sleep 0.2; done' "$cluster_directory" ||
    fail "no member has reported its old disk"
  echo "the old metadata was not served"
}
