# Runs an operator command on a cluster of three members, while the network delays one of its requests to the first member.
source "$(dirname "${BASH_SOURCE[0]}")/../lib/status.sh"

# The command times out on that request, repeats it through the second member, and succeeds. With CONTROL=1 nothing is delayed.
run_with_delayed_request() {
  local request_number=$1 addresses proxy_address
  shift
  mapfile -t addresses < <(run_command node list --json | jq -r '.[] | select(.kind == "mds").admin_address')
  [[ ${CONTROL:-} != 1 ]] || touch "$scratch_directory/release"
  exec {proxy_output}< <(exec timeout 100 python3 "$(dirname "${BASH_SOURCE[0]}")/delaying_proxy.py" "${addresses[0]}" "$request_number" "$scratch_directory/release")
  read -r proxy_address <&$proxy_output || fail "setup failed: the proxy does not start"
  mirrorfs --connect-timeout 60s --key-file "$cluster_directory/cluster.key" --admin-address "$proxy_address,${addresses[1]}" "$@" || fail "setup failed: mirrorfs $* failed"
}

# Runs FUNCTION REQUEST_NUMBER at once for each further argument, so that a script need not know which request has the change.
run_for_each_request() {
  local case_function=$1 request_number process_ids=() failures=()
  shift
  for request_number; do
    (scratch_directory=$scratch_directory/$request_number && mkdir "$scratch_directory" && "$case_function" "$request_number" >"$scratch_directory/output" 2>&1) &
    process_ids[request_number]=$!
  done
  for request_number; do
    wait "${process_ids[request_number]}" || failures+=("request $request_number: $(tail -n 1 "$scratch_directory/$request_number/output")")
  done
  ((${#failures[@]} == 0)) || fail "${failures[*]}"
}

deliver_delayed_request() {
  touch "$scratch_directory/release"
  cat <&$proxy_output
  sleep 2
}

store_file() { echo "$2" >"$scratch_directory/content" && run_command cp "$scratch_directory/content" "mirrorfs:$1" || fail "setup failed: cannot write $1"; }
