#!/usr/bin/env python3
"""Print the CPU time per saved write of the nightly load, while a dashboard samples the cluster.

Usage: write_cpu.py MIRRORFS CLIENT_COUNT DATA_SERVER_COUNT
"""

import collections
import os
import pathlib
import re
import subprocess
import sys

MEASURED_SECONDS = 16
PROGRESS_PATTERN = r"(\d+) s +(\d+) saved writes/s"
WRITES_PER_CLIENT_SECOND = 50


def read_cpu_seconds(process_id):
    """Return the CPU time of a process and its descendants by subcommand."""
    children_by_parent = collections.defaultdict(list)
    usage_by_process = {}
    for directory in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            subcommand = (directory / "cmdline").read_text().split("\0")[1]
        except (OSError, IndexError):
            continue  # The process has ended, or is a kernel thread.
        children_by_parent[fields[1]].append(directory.name)
        usage_by_process[directory.name] = {subcommand: (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")}
    seconds = collections.Counter()
    pending = [str(process_id)]
    for process in pending:
        seconds.update(usage_by_process[process])
        pending.extend(children_by_parent[process])
    return seconds


def wait_for_line(process, pattern):
    for line in process.stderr:
        if match := re.search(pattern, line):
            return match
    sys.exit(f"the benchmark ended without a line that matches {pattern!r}")


def main(executable, client_count, server_count):
    rate = int(client_count) * WRITES_PER_CLIENT_SECOND
    arguments = (
        f"bench nightly --faults none --clients {client_count} --open-files {int(client_count) * 25000 // 1200} "
        f"--data-servers {server_count} --rate {rate} --duration {MEASURED_SECONDS + 6}s"
    )
    load = subprocess.Popen([executable, *arguments.split()], stderr=subprocess.PIPE, text=True)
    cluster_directory = wait_for_line(load, r"cluster in (\S+):")[1]
    wait_for_line(load, PROGRESS_PATTERN)
    dashboard = subprocess.Popen([executable, "dashboard", "--cluster", cluster_directory], stdout=subprocess.DEVNULL)
    start_second = int(wait_for_line(load, PROGRESS_PATTERN)[1])
    earlier = read_cpu_seconds(os.getpid())
    # A slow disk can keep the saved writes below the offered rate.
    write_count = 0
    second = start_second
    while second < start_second + MEASURED_SECONDS:
        progress = wait_for_line(load, PROGRESS_PATTERN)
        write_count += (int(progress[1]) - second) * int(progress[2])
        second = int(progress[1])
    seconds = read_cpu_seconds(os.getpid()) - earlier
    dashboard.terminate()
    load.communicate()
    seconds["total"] = seconds.total()
    print("Microseconds per saved write:", ", ".join(f"{name} {value / write_count * 1e6:.2f}" for name, value in seconds.items()))
    return load.returncode or dashboard.wait()


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
