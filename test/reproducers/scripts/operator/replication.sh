# status.sh, with a run of replicate that stops at its first rename.
source "$(dirname "${BASH_SOURCE[0]}")/../lib/status.sh"
results=$cluster_directory/mount/0/results replica=$scratch_directory/replica

has_temporary_file() { compgen -G "$replica/.mirrorfs-cp-*" >/dev/null; }

# start_held_replication DELAY runs replicate under strace, which applies DELAY (delay_enter or delay_exit) to each rename until release_replication.
start_held_replication() {
  strace -D -I1 -f -qq -o /dev/null -e trace=/^rename -e "inject=/^rename:$1=600s" \
    mirrorfs --cluster "$cluster_directory" --connect-timeout 60s replicate /results "$replica" & replicate_pid=$!
  trap '[[ -z $replicate_pid ]] || kill_replication; clean_up' EXIT
}
stop_tracer() {
  local tracer_pid=$(awk '$1 == "TracerPid:" { print $2 }' "/proc/$replicate_pid/status")
  ((tracer_pid == 0)) || kill -KILL "$tracer_pid"
}
wait_for_replication() { local pid=$replicate_pid; replicate_pid=; wait "$pid" 2>/dev/null; }

# release_replication returns the exit status of the run.
release_replication() { stop_tracer; wait_for_replication; }
kill_replication() { kill -KILL "$replicate_pid"; stop_tracer 2>/dev/null; wait_for_replication; }
