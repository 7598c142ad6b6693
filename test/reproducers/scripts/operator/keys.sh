# Shared by the reproducers of key rotations. It follows common.sh.

# reload_key NODE... sends SIGHUP to each node, and waits until it has logged the reload.
reload_key() {
  local name log_path reload_count deadline=$((SECONDS + 120))
  for name; do
    log_path=$cluster_directory/logs/$name.log
    reload_count=$(grep -c 'cluster key reloaded' "$log_path")
    kill -HUP "$(mirrorfs node list --cluster "$cluster_directory" --json | jq --arg name "$name" '.[] | select(.name == $name).pid')" || fail "setup failed: SIGHUP to $name"
    until (($(grep -c 'cluster key reloaded' "$log_path") > reload_count)); do ((SECONDS < deadline)) || fail "setup failed: $name has not reloaded its key"; sleep 0.1; done
  done
}
