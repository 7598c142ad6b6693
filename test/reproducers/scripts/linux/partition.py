"""Drops packets between local processes. The caller must run in its own network namespace."""
import re
import subprocess
import time


def drop_packets(*matches, table="partition"):
    commands = [f"add table inet {table}", f"add chain inet {table} input {{ type filter hook input priority 0; }}"]
    commands += [f"add rule inet {table} input {match} drop" for match in matches]
    subprocess.run(["nft", "; ".join(commands)], check=True)


def end_partition(table="partition"):
    subprocess.run(["nft", f"delete table inet {table}"], check=True)


def get_port(address):
    return int(address.rsplit(":", 1)[1])


def list_connections(pid):
    """Returns the local and the remote port of each TCP connection of pid."""
    output = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    return [(int(local), int(remote)) for local, remote in re.findall(rf":(\d+) +\S+:(\d+) .*pid={pid},", output)]


def find_read_server(cluster, guest):
    """Returns the status and the directory of the only data server to which guest is connected."""
    ports = {remote for _, remote in list_connections(guest.get_qemu_pid())}
    [server] = [server for server in cluster.get_json("status")["data_servers"] if get_port(server["nfs_address"]) in ports]
    return server | {"directory": next(node["directory"] for node in cluster.get_json("node", "list") if node["name"] == server["name"])}


def start_writer(cluster, name, content, flags):
    """Returns a process that writes its standard input to name through the FUSE mount, once it has saved content."""
    command = ["dd", f"of={cluster.fuse_directory}/{name}", "bs=4096", "conv=notrunc", flags]
    writer = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    writer.stdin.write(content)
    while not cluster.run_command("cat", f"/{name}", check=False).startswith(content):
        time.sleep(0.1)
    return writer


def wait_until_stored(server, text):
    """Waits until a file on the disk of server contains text."""
    deadline = time.monotonic() + 60
    while subprocess.run(["grep", "-rqF", text, server["directory"]]).returncode != 0:
        assert time.monotonic() < deadline, f"{text!r} has not reached {server['name']}"
