# Starts a cluster whose server ds0 runs in a virtual machine. The arguments are options for QEMU.
trap '[[ -v qemu_process_id ]] && kill "$qemu_process_id" 2>/dev/null; clean_up' EXIT
file_count=20
kernel_directory=${RUN_GUEST_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/run-guest}/6.1
[[ -d $kernel_directory ]] || test/kernel/guest/run-guest --kernel 6.1 true || fail "run-guest could not unpack a kernel"

start_cluster --mounts 2 --data-servers 2
get_node_field() { mirrorfs node list --cluster "$cluster_directory" --json | jq -r ".[] | select(.name == \"$1\").$2"; }
admin_address=$(get_node_field mds0 admin_address)
nfs_address=$(get_node_field ds0 nfs_address)
control_address=$(get_node_field ds0 control_address)
control_node kill ds0

# The guest takes over the store and the addresses of ds0.
guest_root=$scratch_directory/initramfs
mkdir -p "$guest_root"/{bin,dev,proc,modules,store}
cp /bin/busybox "$scratch_directory/bin/mirrorfs" "$guest_root/bin"
ldd "$scratch_directory/bin/mirrorfs" 2>/dev/null | grep -o '/[^ ]*' | xargs -r cp -L --parents -t "$guest_root"
cp -p "$cluster_directory/cluster.key" "$guest_root"
module_index=10
while read -r module_path; do ((module_index++)); xz -dcf "$module_path" >"$guest_root/modules/$module_index.ko"; done < <(
  modprobe -d "$kernel_directory" -S "$(ls "$kernel_directory/lib/modules")" -C /dev/null --show-depends --all \
    virtio_pci virtio_net virtio_blk crc32c_generic ext4 | awk '$1 == "insmod" && !seen[$2]++ { print $2 }')
cat >"$guest_root/init" <<INIT
#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t devtmpfs devtmpfs /dev; mount -t proc proc /proc
for module in /modules/*; do insmod \$module; done
# As in test/kernel/guest/guest-init, the only route leads to the host's loopback addresses.
echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet
ip link set lo up; ip address del 127.0.0.1/8 dev lo
ip link set eth0 up; ip address add 127.255.255.15/32 dev eth0 scope global
ip route add 127.0.0.0/9 via 127.255.255.2 dev eth0 onlink; ip route add 127.255.255.2 dev eth0
mount -t ext4 /dev/vda /store && mirrorfs ds --name ds0 --directory /store --key-file /cluster.key --admin-address $admin_address \
  --nfs-listen 0.0.0.0:2050 --nfs-advertise $nfs_address --control-listen 0.0.0.0:7403 --control-advertise $control_address
INIT
chmod +x "$guest_root/init"
(cd "$guest_root" && find . | cpio --quiet -o -H newc) >"$scratch_directory/initramfs.cpio"
mkfs.ext4 -q -d "$cluster_directory/ds0" "$scratch_directory/disk" 1G >/dev/null || fail "mkfs.ext4 failed"

start_guest() {
  qemu-system-x86_64 -nodefaults -no-user-config -display none -no-reboot -accel tcg -cpu max,-cx16 -m 512 \
    -kernel "$kernel_directory/vmlinuz" -initrd "$scratch_directory/initramfs.cpio" \
    -append 'console=ttyS0 loglevel=4 panic=-1 mitigations=off no_timer_check cryptomgr.notests' -serial "file:$scratch_directory/console.log" \
    -drive "file=$scratch_directory/disk,format=raw,if=virtio" -qmp "unix:$scratch_directory/qmp,server=on,wait=off" \
    -netdev "user,id=network,ipv6=off,net=127.255.255.0/24,host=127.255.255.2,hostfwd=tcp:$nfs_address-127.255.255.15:2050,hostfwd=tcp:$control_address-127.255.255.15:7403" \
    -device virtio-net-pci,netdev=network,romfile= "$@" </dev/null 2>"$scratch_directory/qemu.log" &
  qemu_process_id=$!
}
run_monitor_command() {
  python3 - "$scratch_directory/qmp" "$1" <<'PYTHON'
import json, socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(sys.argv[1])
replies = (reply for reply in map(json.loads, connection.makefile()) if "return" in reply or "error" in reply)
for request in {"execute": "qmp_capabilities"}, {"execute": "human-monitor-command", "arguments": {"command-line": sys.argv[2]}}:
    connection.sendall(json.dumps(request).encode())
    result = next(replies)["return"]
print(result, end="")
PYTHON
}
wait_until() { for _ in {1..300}; do "$@" &>/dev/null && return; sleep 0.3; done; fail "timeout while waiting for $*; the guest printed: $(tail -n 25 "$scratch_directory/console.log")"; }
has_online_state() { mirrorfs status --cluster "$cluster_directory" --json | jq -e ".data_servers[] | select(.name == \"ds0\").online == $1"; }
has_guest_state() { run_monitor_command "info status" | grep -E "$1"; }
write_files() {
  for ((index = 0; index < file_count; index++)); do
    echo "$1" | dd of="$cluster_directory/mount/0/file$index" conv=notrunc,fsync status=none || fail "write of $1 failed"
  done
  verify_mirrors
}
take_snapshot() {
  run_monitor_command "migrate -d \"exec:cat >$scratch_directory/memory-snapshot\""
  wait_until has_guest_state postmigrate
  cp --sparse=always "$scratch_directory/disk" "$scratch_directory/disk-snapshot"
  run_monitor_command cont
  sleep 2
  wait_until has_online_state true
}

wait_until has_online_state false
start_guest "$@"
wait_until has_online_state true
