# status.sh, with damage to stored blocks.
source "$(dirname "${BASH_SOURCE[0]}")/status.sh"

# damage_marker TEXT SERVER_PATTERN overwrites the start of each occurrence of TEXT in the segments of those servers.
damage_marker() {
  grep -HaobF "$1" "$cluster_directory"/$2/segments/* | while IFS=: read -r segment_path offset _; do
    dd if=/dev/zero of="$segment_path" bs=1 seek="$offset" count=8 conv=notrunc,fsync status=none
  done
}
