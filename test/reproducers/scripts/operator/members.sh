# Extends hosts.sh for clusters of three members.
source "$(dirname "${BASH_SOURCE[0]}")/hosts.sh"
wait_until() { local deadline=$((SECONDS + 90)); until "$@"; do ((SECONDS < deadline)) || return 1; sleep 0.2; done; }
has_three_members() { run_admin status --connect-timeout 1s --json 2>/dev/null | jq -e '[.members[].state] | sort == ["follower","follower","leader"]' >/dev/null; }
