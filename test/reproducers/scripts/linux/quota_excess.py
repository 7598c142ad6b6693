"""Tells the open issue of an interrupted flush from any other excess of a quota, in a script that causes no fault itself."""
from pathlib import Path

from linux_guest import exit_with_result

# After each of these messages, the MDS recalls the write layouts of that server.
FAULT_MESSAGES = "data server is unreachable", "data server has a slow disk", "the link of a data server has changed"


def exit_on_excess_after_fault(cluster, size, limit_bytes):
    """An overloaded machine can delay a data server's heartbeats or syncs. No quota refuses the repetition of a flush that this interrupts."""
    log = Path(cluster.directory, "logs/mds0.log").read_text()
    if size > limit_bytes and any(message in log for message in FAULT_MESSAGES):
        exit_with_result(False, f"a data server was unreachable or slow, and the files have {size} bytes in a quota of {limit_bytes}")
