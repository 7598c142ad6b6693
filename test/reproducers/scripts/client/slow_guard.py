"""mount1 is paused, and its guard is 2.5 s late, as after the revocation of a large cache. Another host's save must wait for it."""
import concurrent.futures, signal
from mount_common import *

def check_save_beside_slow_guard(name, descriptor):
    log_path, mount_pid = pathlib.Path(f"{cluster_directory}/logs/mount1.log"), get_node("mount1")["pid"]
    deadline, guard_pid, pool = time.monotonic() + 120, get_guard_pid(mount_pid), concurrent.futures.ThreadPoolExecutor()
    while "extension=8s" not in log_path.read_text() and time.monotonic() < deadline:
        time.sleep(0.1)
    assert transfer_range(descriptor, 0, 3) == b"old"
    try:
        for pid in [guard_pid] * (not is_control) + [mount_pid]:
            os.kill(pid, signal.SIGSTOP)
        save = pool.submit(save_range, get_path(0, name), 0, b"new")
        if concurrent.futures.wait([save], timeout=6.5).not_done:
            os.kill(guard_pid, signal.SIGCONT)
        save.result()
        transfer = pool.submit(transfer_range, descriptor, 0, 3)
        concurrent.futures.wait([transfer], timeout=1)
    finally:
        for pid in (guard_pid, mount_pid):
            os.kill(pid, signal.SIGCONT)
    if transfer.result() != b"new":
        sys.exit(f"after another host has saved b'new', the paused mount gives {transfer.result()}")
