#!/usr/bin/env python3
"""Times unmodified tools on a warm mount of a new local cluster, and on the local disk.

Usage: PYTHON bench/warm_tools.py DIRECTORY

PYTHON must have pandas. Its site-packages directory is the tree that the tools work on.
DIRECTORY must not exist. The environment variable MIRRORFS names the program (default: on PATH).
"""

import json
import mmap
import os
import random
import shutil
import statistics
import subprocess
import sys
import sysconfig
import time
import urllib.request
from functools import partial
from pathlib import Path

RUN_COUNT = 5
OPEN_COUNT = 1000
READ_COUNT = 200_000
PAGE_SIZE = 4096
REFERENCE_SIZE = 256 << 20
DEEP_FILE = "a/b/c/d/e/f/file"


def run_program(*arguments, directory=None):
    return subprocess.run(arguments, cwd=directory, check=True, stdout=subprocess.PIPE).stdout


def run_mirrorfs(*arguments):
    return run_program(os.environ.get("MIRRORFS", "mirrorfs"), *arguments)


def create_tree(directory):
    shutil.copytree(sysconfig.get_path("purelib"), directory)
    (directory / DEEP_FILE).parent.mkdir(parents=True)
    (directory / DEEP_FILE).write_bytes(os.urandom(PAGE_SIZE))
    for command in ("init -q", "add .", "-c gc.auto=0 -c user.name=bench -c user.email=bench@example.org commit -qm tree", "gc -q"):
        run_program("git", "-c", "core.compression=0", "-c", "pack.window=0", *command.split(), directory=directory)
    (directory / "reference").write_bytes(os.urandom(REFERENCE_SIZE))


def open_deep_file(directory):
    path = str(directory / DEEP_FILE)
    for _ in range(OPEN_COUNT):
        os.close(os.open(path, os.O_RDONLY))


def read_reference(offsets, directory):
    with open(directory / "reference", "rb") as file:
        for offset in offsets:
            os.pread(file.fileno(), PAGE_SIZE, offset)


def read_mapped_reference(offsets, directory):
    with open(directory / "reference", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        return sum(mapping[offset] for offset in offsets)


def list_workloads():
    offsets = random.Random(1).choices(range(0, REFERENCE_SIZE, PAGE_SIZE), k=READ_COUNT)
    return {
        # The copied extension modules no longer find their libraries by a relative path.
        "import pandas": partial(run_program, "env", f"LD_LIBRARY_PATH={sys.prefix}/lib", sys.executable, "-c", "import pandas"),
        "git status": partial(run_program, "git", "status"),
        "du": partial(run_program, "du", "-s"),
        "ls -lR": partial(run_program, "ls", "-lR"),
        "grep -r": partial(run_program, "grep", "-rl", "--include=*.py", "import", "pandas"),
        f"{OPEN_COUNT} opens": open_deep_file,
        "random reads": partial(read_reference, offsets),
        "mapped reads": partial(read_mapped_reference, offsets),
    }


def count_requests(metrics_address):
    with urllib.request.urlopen(f"http://{metrics_address}/metrics") as response:
        return sum(float(line.split()[-1]) for line in response if line.startswith(b"mirrorfs_mds_request_duration_seconds_count"))


def measure_workload(run_workload, directory, metrics_address):
    """Returns the medians of the milliseconds and of the MDS requests of the warm runs."""
    run_workload(directory=directory)
    milliseconds = []
    request_counts = []
    for _ in range(RUN_COUNT):
        initial_count = count_requests(metrics_address)
        start = time.perf_counter()
        run_workload(directory=directory)
        milliseconds.append((time.perf_counter() - start) * 1000)
        request_counts.append(count_requests(metrics_address) - initial_count)
    return statistics.median(milliseconds), statistics.median(request_counts)


def compare_trees(local_tree, cluster):
    nodes = json.loads(run_mirrorfs("node", "list", "--cluster", cluster, "--json"))
    metrics_address = nodes[0]["metrics_address"]
    create_tree(local_tree)
    run_mirrorfs("cp", "--cluster", cluster, "-r", local_tree, "mirrorfs:/tree")
    for name, run_workload in list_workloads().items():
        local, _ = measure_workload(run_workload, local_tree, metrics_address)
        mounted, request_count = measure_workload(run_workload, cluster / "mount/0/tree", metrics_address)
        print(f"{name:14} local {local:6.1f} ms, mount {mounted:7.1f} ms, {mounted / local:6.2f}x, {request_count:5.0f} MDS requests", flush=True)


def main():
    if len(sys.argv) != 2 or os.path.exists(sys.argv[1]):
        sys.exit(__doc__)
    directory = Path(sys.argv[1]).resolve()
    cluster = directory / "cluster"
    run_mirrorfs("up", cluster, "--mounts", "1", "--detach")
    try:
        compare_trees(directory / "tree", cluster)
    finally:
        run_mirrorfs("down", cluster)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
