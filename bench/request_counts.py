#!/usr/bin/env python3
"""Counts the FUSE requests and the MDS requests of everyday commands on files without ACLs, for each file.

Usage, as root: bench/request_counts.py MIRRORFS_PROGRAM
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import TextIO

from warm_tools import count_requests

FILE_COUNT = 200
OWNER_UID = 5001
OTHER_UID = 5002
# Each command runs in the root of the mount. $0 is a new directory, and $1 an archive.
SCRIPT_BY_NAME = {
    "stat": f"stat project/run/{{1..{FILE_COUNT}}}",
    "open": f"for name in {{1..{FILE_COUNT}}}; do : <project/run/$name; done",
    "ls -l": "ls -l project/run",
    "create": f"for name in {{1..{FILE_COUNT}}}; do : >$0/$name; done",
    "untar": "tar -xf $1 -C $0",
}


def run_script(mount: Path, uid: int, script: str, *arguments: str | Path) -> None:
    subprocess.run(["bash", "-ec", script, *arguments], cwd=mount, user=uid, group=uid, extra_groups=[], check=True, stdout=subprocess.DEVNULL)


def measure_scripts(mount: Path, archive: Path, log: TextIO, metrics_address: str) -> None:
    run_script(mount, OWNER_UID, f"mkdir -p project/run; for name in {{1..{FILE_COUNT}}}; do echo >project/run/$name; done")
    run_script(mount, 0, "tar -cf $0 -C project run", archive)
    for index, (name, script) in enumerate(SCRIPT_BY_NAME.items()):
        for role, uid in (("owner", OWNER_UID), ("other", OTHER_UID)):
            output_directory = f"project/{role}{index}"
            run_script(mount, OWNER_UID, "mkdir -m 777 $0", output_directory)
            run_script(mount, uid, "ls -l project/run")
            log.read()
            initial_count = count_requests(metrics_address)
            run_script(mount, uid, script, output_directory, archive)
            mds_count = count_requests(metrics_address) - initial_count
            count_by_opcode = collections.Counter(re.findall(r"rx \d+: ([A-Z]+)", log.read()))
            print(f"{name:7} {role}: FUSE {count_by_opcode.total() / FILE_COUNT:5.1f}, of which GETXATTR "
                  f"{count_by_opcode['GETXATTR'] / FILE_COUNT:4.1f}; MDS {mds_count / FILE_COUNT:4.2f}", flush=True)


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    program = sys.argv[1]
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        cluster, mount, log_path, archive = (Path(directory, name) for name in ("cluster", "mount", "log", "archive.tar"))
        mount.mkdir()
        subprocess.run([program, "up", cluster, "--data-servers", "2", "--detach"], check=True, stdout=subprocess.DEVNULL)
        nodes = json.loads(subprocess.check_output([program, "node", "list", "--cluster", cluster, "--json"]))
        with log_path.open("w") as output, log_path.open() as log:
            process = subprocess.Popen([program, "mount", "--cluster", cluster, "--log-requests", mount], stderr=output)
            try:
                while process.poll() is None and not mount.is_mount():
                    time.sleep(0.05)
                measure_scripts(mount, archive, log, nodes[0]["metrics_address"])
            finally:
                process.terminate()
                process.wait()
                subprocess.run([program, "down", cluster], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
