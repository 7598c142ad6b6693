"""Tells the open issue of an interrupted flush from any other excess of a quota, in a script that causes no fault itself."""
from pathlib import Path

from linux_guest import exit_with_result

# After each of these messages, the MDS recalls the write layouts of that server.
FAULT_MESSAGES = "data server is unreachable", "data server has a slow disk", "the link of a data server has changed"


def exit_on_excess_after_fault(cluster, directory, limit_bytes):
    """An overloaded machine can delay a data server's heartbeats or syncs. No quota refuses the repetition of a flush that this interrupts.
    That explains an excess in directory only up to the size of its files with an interrupted flush."""
    log = Path(cluster.directory, "logs/mds0.log").read_text()
    statuses = [path.stat() for path in Path(directory).iterdir()]
    size = sum(status.st_size for status in statuses)
    interrupted_size = sum(status.st_size for status in statuses if f'a flush of a Linux host was interrupted" file={status.st_ino} ' in log)
    if 0 < size - limit_bytes <= interrupted_size and any(message in log for message in FAULT_MESSAGES):
        exit_with_result(False, f"a data server was unreachable or slow, and the files have {size} bytes in a quota of {limit_bytes}")
