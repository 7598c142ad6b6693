#!/usr/bin/env python3
"""Runs `mirrorfs bench nightly --faults mds-restart` on a temporary cluster, and prints where the time of each phase goes.

Usage: bench/nightly_phases.py [FLAG...]

The flags are those of `bench nightly`. For each phase and role, it prints the seconds in user mode, in the kernel and waiting
for a core. It also prints when half, 90% and 97% of the clients had reclaimed, in seconds after the kill.
The machine must be otherwise idle. The environment variable MIRRORFS names the program (default: on PATH).
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from nightly_cost import MICROSECONDS_PER_TICK, REPORT_FIELDS, ROLE_BY_COMMAND

PROGRAM = os.environ.get("MIRRORFS", "mirrorfs")
SECONDS_PER_TICK = MICROSECONDS_PER_TICK / 1e6
POLL_INTERVAL_SECONDS = 0.02
RECLAIM_TIMEOUT_SECONDS = 10
# Each key starts the progress line that ends the phase.
PHASE_BY_LINE = {"Connecting": "start", "2 s": "open", "Killed": "load", "Closing": "restart", "Checking": "close"}


def read_counters(parent_pid: int) -> Counter:
    """Returns seconds by role, kind and process or thread, and those of the machine."""
    times = [int(field) * SECONDS_PER_TICK for field in Path("/proc/stat").read_text().split()[1:9]]
    counters = Counter({("all", "elapsed", ""): time.monotonic(), ("all", "idle", ""): times[3], ("all", "disk", ""): times[4], ("all", "stolen", ""): times[7]})
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) == parent_pid:
                role = ROLE_BY_COMMAND[(directory / "cmdline").read_text().split("\0")[1]]
                counters[role, "user", directory.name] = int(fields[11]) * SECONDS_PER_TICK
                counters[role, "kernel", directory.name] = int(fields[12]) * SECONDS_PER_TICK
                for thread in (directory / "task").iterdir():
                    counters[role, "queued", thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
        except (OSError, IndexError):
            pass  # The process has exited.
    return counters


def format_growth(growth: Counter) -> str:
    seconds_by_role: dict[str, Counter] = {}
    for (role, kind, _), seconds in growth.items():
        seconds_by_role.setdefault(role, Counter())[kind] += seconds
    return "; ".join(role + "".join(f" {kind} {seconds:.1f}" for kind, seconds in kinds.items()) for role, kinds in sorted(seconds_by_role.items()))


def follow_reclaims(cluster_directory: Path) -> str:
    """Starts at the kill. The benchmark holds back about 2% of the clients."""
    start_time = time.monotonic()
    samples: list[tuple[float, int, int]] = []
    while time.monotonic() - start_time < RECLAIM_TIMEOUT_SECONDS and len(samples) < 40:
        reply = subprocess.run([PROGRAM, "status", "--json", "--cluster", cluster_directory], capture_output=True, check=False).stdout
        if reply and (grace := json.loads(reply)["grace"])["active"]:
            samples.append((time.monotonic() - start_time, grace["client_count"], len(grace["missing_clients"])))
        time.sleep(POLL_INTERVAL_SECONDS)
    times = [next((f"{seconds:.2f}" for seconds, total, missing in samples if total - missing >= share * total), "none") for share in (0, 0.5, 0.9, 0.97)]
    return "first status {}, half {}, 90% {}, 97% {}".format(*times)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output, ThreadPoolExecutor() as executor:
        command = [PROGRAM, "bench", "nightly", "--json", "--faults", "mds-restart", *sys.argv[1:]]
        reclaims: Future[str] | None = None
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True, env=os.environ | {"TMPDIR": directory}) as process:
            previous = read_counters(process.pid)
            for line in process.stderr:
                sys.stderr.write(line)
                phase = next((phase for start, phase in PHASE_BY_LINE.items() if line.lstrip().startswith(start)), None)
                if phase == "load":
                    reclaims = executor.submit(follow_reclaims, next(Path(directory).rglob("cluster.json")).parent)
                if phase:
                    current = read_counters(process.pid)
                    print(f"{phase}: {format_growth(current - previous)}")
                    previous = current
        print(f"check: {format_growth(read_counters(process.pid) - previous)}")
        if output.tell() == 0 or reclaims is None:
            sys.exit(f"the benchmark exited with status {process.returncode} and no report")
        output.seek(0)
        report = json.load(output)
        print("reclaims:", reclaims.result())
    print(json.dumps({field: report[field] for field in [*REPORT_FIELDS, "wrong_byte_count", "error_count", "clean_file_repair_count", "mds_restart"]}))
    print("clients:", json.dumps(report.get("client_times")))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
