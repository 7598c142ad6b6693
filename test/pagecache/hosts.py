"""Mounts that each reach the MDS through a proxy, and the faults of those mounts and of the servers."""
import atexit, contextlib, signal, socket, threading
from mount_common import *

context = multiprocessing.get_context("fork")
HOST_COUNT = 3
cutoffs = [context.Event() for _ in range(HOST_COUNT)]
mounts = []

def get_host_path(host, name):
    return f"{cluster_directory}/../host{host}/{name}"

def forward_bytes(source, target, cutoff):
    with contextlib.suppress(OSError):
        while (data := source.recv(1 << 16)) and not cutoff.is_set():
            target.sendall(data)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)

def serve_proxy(listener, port, cutoff):
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", port))
            for source, target in [(client, server), (server, client)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=(source, target, cutoff)).start()

def start_mounts():
    run_command("export", "add", "127.0.0.1,no-root-squash,insecure")
    port = int(get_node("mds0")["nfs_address"].rpartition(":")[2])
    for host in range(HOST_COUNT):
        listener, path = socket.create_server(("127.0.0.1", 0)), get_host_path(host, "")
        context.Process(target=serve_proxy, args=(listener, port, cutoffs[host]), daemon=True).start()
        os.mkdir(path)
        with open(f"{cluster_directory}/logs/mount-host{host}.log", "w") as log:
            mounts.append(subprocess.Popen(
                ["mirrorfs", "mount", "--client-name", f"host{host}", "--mds-address", f"127.0.0.1:{listener.getsockname()[1]}", path], stderr=log))
        atexit.register(stop_mount, host)
        wait_until(lambda: os.path.ismount(path), "the mount")

def stop_mount(host):
    cutoffs[host].clear()
    mounts[host].send_signal(signal.SIGCONT)
    run_program("umount", "--force", "--lazy", get_host_path(host, ""))
    mounts[host].terminate()
    mounts[host].wait()

def inject_fault(kind, host, seconds):
    if kind == "pause":
        mounts[host].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        mounts[host].send_signal(signal.SIGCONT)
    elif kind == "cutoff":
        cutoffs[host].set()
        time.sleep(seconds)
        cutoffs[host].clear()
    elif kind == "evict":
        run_program("mirrorfs", "evict", f"host{host}", "--cluster", cluster_directory)  # It fails if the mount has not yet returned from its last eviction.
    else:
        run_command("node", "restart", "mds0" if kind == "restart-mds" else f"ds{host}")
