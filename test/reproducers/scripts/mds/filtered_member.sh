# Runs a script in a private network namespace, in which a packet filter can identify the connections of mds0.
if [[ ${HAS_NETWORK_NAMESPACE:-} != 1 ]]; then
  go mod download
  HAS_NETWORK_NAMESPACE=1 exec unshare --net "$0"
fi
ip link set lo up
source "$(dirname "$0")/../lib/common.sh"
LEADER_GROUP_ID=65534

# Restarts mds0 with LEADER_GROUP_ID, and makes it the leader.
elect_filtered_member() {
  local original_pid command_line attempt leader_id
  original_pid=$(mirrorfs node list --cluster "$cluster_directory" --json | jq '.[] | select(.name == "mds0") | .pid')
  mapfile -d '' command_line <"/proc/$original_pid/cmdline"
  control_node kill mds0
  setpriv --regid $LEADER_GROUP_ID --clear-groups "${command_line[@]}" &>/dev/null &
  member_pid=$!
  trap '{ nft flush ruleset; kill -KILL $member_pid; wait $member_pid; clean_up; } &>/dev/null' EXIT
  for ((attempt = 0; ; attempt++)); do
    verify_mirrors
    (((leader_id = $(get_status_field leader_id)) == 1)) && break
    ((attempt < 20)) || fail "mds0 did not become the leader"
    control_node restart "mds$((leader_id - 1))"
  done
  nft "add table inet test; add chain inet test output { type filter hook output priority 0; }" || fail "nft failed"
}

add_filter_rule() { nft "add rule inet test output $*" || fail "nft failed"; }

# Prints the control ports of the data servers whose names match the regular expression $1.
get_control_ports() {
  mirrorfs status --cluster "$cluster_directory" --connect-timeout 60s --json |
    jq -r --arg pattern "$1" '[.data_servers[] | select(.name | test($pattern)) | .control_address | split(":")[1]] | join(",")'
}
