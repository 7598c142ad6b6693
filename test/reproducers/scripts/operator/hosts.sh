# Runs servers as separate processes, each host on its own loopback address.
source "$(dirname "${BASH_SOURCE[0]}")/../lib/common.sh"
network=127.$((RANDOM % 100 + 100)).$((RANDOM % 250))
key_file=$scratch_directory/cluster.key
mirrorfs keygen "$key_file" >/dev/null
declare -A pid_by_name
stop_node() { for name; do kill -KILL "${pid_by_name[$name]}"; wait "${pid_by_name[$name]}"; unset "pid_by_name[$name]"; done 2>/dev/null; }
trap 'stop_node "${!pid_by_name[@]}"; clean_up' EXIT
start_node() { local name=$1; shift; mirrorfs "$@" --key-file "$key_file" >>"$scratch_directory/$name.log" 2>&1 & pid_by_name[$name]=$!; }
# format_member ID HOST
format_member() { echo "$1=$network.$2:9049,$network.$2:9401,$network.$2:9402"; }
list_admin_addresses() { local host addresses=; for host; do addresses+=,$network.$host:9401; done; echo "${addresses#,}"; }
# start_member ID HOST... starts the member ID of the list of hosts.
start_member() {
  local id=$1 index flags=(); shift
  for ((index = 1; index <= $#; index++)); do flags+=(--member "$(format_member $index "${!index}")"); done
  start_node "mds${!id}" mds --directory "$scratch_directory/mds${!id}" --member-id "$id" "${flags[@]}" --export 127.0.0.0/8,no-root-squash --grace-period 3s
}
start_data_server() {
  start_node "ds$1" ds --directory "$scratch_directory/ds$1" --name "ds$1" --nfs-listen "$network.$1:9050" --control-listen "$network.$1:9403" --admin-address "$admin_addresses"
}
run_admin() { timeout 90 mirrorfs --admin-address "$admin_addresses" --key-file "$key_file" --connect-timeout 30s "$@"; }
