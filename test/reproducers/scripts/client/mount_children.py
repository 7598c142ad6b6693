"""Finds and signals the children that make a mount's calls on itself."""
import contextlib, signal
from mount_common import *

def read_process_file(path):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return read_file(path).decode()
    return ""

def list_children(mount_pid):
    pids = " ".join(map(read_process_file, pathlib.Path(f"/proc/{mount_pid}/task").glob("*/children"))).split()
    return [int(pid) for pid in pids if "path-call" in read_process_file(f"/proc/{pid}/cmdline")]

def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)
