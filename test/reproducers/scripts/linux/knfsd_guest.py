"""The classes of linux_guest for LINUX_MODE=knfsd, in which the script runs inside the server's guest. See ../../knfsd/README.md."""
import itertools
import socket
import subprocess
from pathlib import Path

import linux_guest
from linux_guest import GUEST_ADDRESS, MOUNT_OPTIONS

server_ports = itertools.count(20490)


def build_mount_command(directory: str, port: int, options: str) -> list[str]:
    return ["mount", "--mkdir", "-t", "nfs", "-o", f"vers=4.2,port={port},{options}", f"{GUEST_ADDRESS}:/", directory]


def require_client_record(hostname: str) -> None:
    """Hosts that shared a client ID would also share their caches, and so hide every failure."""
    if not any(f'"Linux NFSv4.2 {hostname}"' in path.read_text() for path in Path("/proc/fs/nfsd/clients").glob("*/info")):
        raise RuntimeError(f"knfsd has no client for hostname={hostname}")


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.fuse_directory = "/run/observer"
        subprocess.run(build_mount_command(self.fuse_directory, next(server_ports), "actimeo=0,lookupcache=none"), check=True)
        require_client_record(socket.gethostname())

    def get_mds_address(self) -> str:
        return GUEST_ADDRESS

    def run_command(self, *arguments: str) -> bytes:
        match arguments:
            case "cat", path:
                return Path(self.fuse_directory + path).read_bytes()
            case "node", "restart", "mds0":
                Path("/proc/fs/nfsd/threads").write_text("0\n")
                return subprocess.check_output(["start-knfsd"])
        raise NotImplementedError(f"knfsd has no equivalent of arguments={arguments}")


class Guest(linux_guest.Guest):
    """A process with its own mounts and hostname. All such hosts use the kernel and the processors of the one guest."""

    listen_address = GUEST_ADDRESS

    def build_launcher(self, *_: object) -> list[str]:
        self.server_port = next(server_ports)
        return ["unshare", "--mount", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', f"client{self.server_port}"]

    def mount_cluster(self, _address: str, directory: str = "/mnt", options: str = MOUNT_OPTIONS) -> None:
        self.run_code("subprocess.run(command, check=True)", command=build_mount_command(directory, self.server_port, options))
        require_client_record(f"client{self.server_port}")
