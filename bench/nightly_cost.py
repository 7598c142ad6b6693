#!/usr/bin/env python3
"""Runs `mirrorfs bench nightly` on a temporary cluster, and prints what each saved write costs the machine.

Usage: bench/nightly_cost.py [FLAG...]

The flags are those of `bench nightly`. The load must last at least 8 s, because its first 4 s and last 2 s are not
counted. The machine must be otherwise idle. The environment variable MIRRORFS names the program (default: on PATH).
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

PROGRESS_INTERVAL_SECONDS = 2
PROGRESS_PATTERN = re.compile(r"\s*\d+ s\s+(\d+) saved writes/s")
MICROSECONDS_PER_TICK = 1e6 / os.sysconf("SC_CLK_TCK")
SECTOR_SIZE = 512
ROLE_BY_COMMAND = {"bench": "clients", "ds": "ds", "mds": "mds"}
REPORT_FIELDS = ["saved_writes_per_second", "p50_ms", "p99_ms", "longest_stall_ms", "unissued_operation_count"]


def read_process_counters(parent_pid):
    """Returns the CPU microseconds of the children of parent_pid, by role and PID."""
    counters = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) == parent_pid:
                role = ROLE_BY_COMMAND[(directory / "cmdline").read_text().split("\0")[1]]
                counters[role, directory.name] = (int(fields[11]) + int(fields[12])) * MICROSECONDS_PER_TICK
        except (OSError, IndexError):
            pass  # The process has exited.
    return counters


def read_machine_counters():
    times = [int(field) * MICROSECONDS_PER_TICK for field in Path("/proc/stat").read_text().split()[1:9]]
    counters = Counter(idle=times[3] + times[4], stolen=times[7], total=sum(times))
    device = os.stat(tempfile.gettempdir()).st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    counters.update(read_bytes=int(fields[2]) * SECTOR_SIZE, written_bytes=int(fields[6]) * SECTOR_SIZE)
    return counters


def follow_progress(process):
    """Yields the growth of all counters for each progress line of process."""
    previous = Counter()
    for line in process.stderr:
        sys.stderr.write(line)
        if match := PROGRESS_PATTERN.match(line):
            current = read_process_counters(process.pid) + read_machine_counters()
            growth = current - previous
            growth.update(seconds=PROGRESS_INTERVAL_SECONDS, writes=int(match[1]) * PROGRESS_INTERVAL_SECONDS)
            yield growth
            previous = current


def compute_costs(totals):
    costs = Counter()
    for key, microseconds in totals.items():
        if isinstance(key, tuple):
            costs[key[0] + "_cpu_us"] += microseconds / totals["writes"]
    costs["total_cpu_us"] = sum(costs.values())
    costs["idle_percent"] = 100 * totals["idle"] / totals["total"]
    costs["stolen_percent"] = 100 * totals["stolen"] / totals["total"]
    costs["disk_read_mib_per_second"] = totals["read_bytes"] / totals["seconds"] / 2**20
    costs["disk_written_mib_per_second"] = totals["written_bytes"] / totals["seconds"] / 2**20
    return costs


def main():
    command = [os.environ.get("MIRRORFS", "mirrorfs"), "bench", "nightly", "--json", *sys.argv[1:]]
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process:
            intervals = list(follow_progress(process))[2:-1]
        if output.tell() == 0 or not intervals:
            sys.exit(f"the benchmark exited with status {process.returncode} after {len(intervals)} counted intervals")
        output.seek(0)
        report = json.load(output)
    results = {field: report[field] for field in REPORT_FIELDS}
    results.update(compute_costs(sum(intervals, Counter())))
    print(json.dumps({name: round(value, 1) for name, value in results.items()}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
