"""Tells the open issue of an interrupted flush from any other excess of a quota, in a script that causes no fault itself."""
from pathlib import Path

from linux_guest import exit_with_result


def exit_on_excess_after_fault(cluster, size, limit_bytes):
    """An overloaded machine can make a data server miss its heartbeats. No quota refuses the repetition of a flush that this interrupts."""
    if size > limit_bytes and "data server is unreachable" in Path(cluster.directory, "logs/mds0.log").read_text():
        exit_with_result(False, f"a data server was unreachable, and the files have {size} bytes in a quota of {limit_bytes}")
