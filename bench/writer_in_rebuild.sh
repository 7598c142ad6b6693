#!/bin/bash
# Prints the longest wait of two appenders during a rebuild, in a tree with a snapshot schedule. Run it as root in the checkout.
# FILE_COUNT files of 1 MiB are on three data servers, one of which is lost. The link of a private network namespace has 100 Mbit/s.
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0"
ip link set lo up
source test/reproducers/scripts/lib/status.sh
file_count=${FILE_COUNT:-150}
start_cluster --data-servers 3 --mounts 1
mkdir "$scratch_directory/results"
head -c 1M /dev/urandom >"$scratch_directory/content"
for ((index = 0; index < file_count; index++)); do ln "$scratch_directory/content" "$scratch_directory/results/$index"; done
run_command cp -r "$scratch_directory/results" mirrorfs:/ >/dev/null && run_command wait >/dev/null || fail "setup failed: cp"
run_command snapshot schedule /results --every 1m --keep 3 >/dev/null && run_command snapshot create /results first >/dev/null || fail "setup failed: snapshot"
control_node kill ds0
tc qdisc add dev lo root tbf rate 100mbit burst 128kb latency 50ms || fail "setup failed: tc"
trap 'tc qdisc del dev lo root; clean_up' EXIT
run_command set-server-state ds0 dead >/dev/null || fail "setup failed: set-server-state"
python3 - "$cluster_directory" "$file_count" <<'PYTHON'
import concurrent.futures, os, random, subprocess, sys, time
cluster_directory, file_count = sys.argv[1], int(sys.argv[2])
start_time = time.monotonic()
rebuild = subprocess.Popen(["mirrorfs", "--cluster", cluster_directory, "wait", "--timeout", "20m"], stdout=subprocess.DEVNULL)

def measure_appends(_):
    waits = []
    while rebuild.poll() is None:
        append_time = time.monotonic()
        with open(f"{cluster_directory}/mount/0/results/{random.randrange(file_count)}", "ab") as file:
            file.write(b"line\n")
        waits.append(time.monotonic() - append_time)
        time.sleep(2)
    return waits

with concurrent.futures.ThreadPoolExecutor() as executor:
    waits = sorted(sum(executor.map(measure_appends, range(2)), []))
print(f"{file_count} files, rebuilt in {time.monotonic() - start_time:.0f} s: {len(waits)} appends, median {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.2f} s")
PYTHON
