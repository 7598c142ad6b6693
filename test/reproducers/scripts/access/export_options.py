"""The table of export-options-apply-on-every-path."""
import asyncio
import dataclasses
import itertools
import os
import shutil
import socket
import subprocess
import sys
import time

from linux_guest import Cluster, Guest, exit_with_result

cluster, gateway_address, scratch_directory = Cluster(sys.argv[1]), sys.argv[2], sys.argv[3]
mds_address = cluster.get_mds_address()
NETWORKS = ["127.0.0.0/8", "::1"]
CALLS = [("cat", "/outside"), ("cat", "/private"), ("mkdir", "/shared/{}")]


@dataclasses.dataclass
class Case:
    options: str
    # Whether root may make each of CALLS.
    rights: list
    admits_unprivileged: bool = False
    grants_linux_layouts: bool = False
    # Linux then only has its refusal checked, because its TLS needs tlshd.
    requires_certificate: bool = False
    # A mount learns of its root and of layouts when it connects, and needs a certificate from its start.
    needs_new_mounts: bool = False


CASES = [
    Case(",ro,no-root-squash,insecure", [True, True, False], admits_unprivileged=True),
    Case("", [True, False, True]),
    Case(",no-root-squash,path=/subtree,linux-sync", [False, True, True], grants_linux_layouts=True, needs_new_mounts=True),
    Case(",no-root-squash,tls", [True, True, True], requires_certificate=True, needs_new_mounts=True),
]
serials, failures = itertools.count(), []


def start_process(command, **options):
    return subprocess.Popen(["setpriv", "--pdeathsig", "TERM", *command], stdout=subprocess.DEVNULL, **options)


def start_unprivileged_relay(address):
    """Returns an address whose connections reach address from an ordinary user. The relay ends with this process."""
    host, port = address.rsplit(":", 1)
    listener, (exit_reader, exit_writer) = socket.create_server(("127.0.0.1", 0)), os.pipe()
    if os.fork():
        return "%s:%d" % listener.getsockname()
    os.close(exit_writer)
    os.setuid(5001)

    async def copy_stream(reader, writer):
        try:
            while data := await reader.read(65536):
                writer.write(data)
        finally:
            writer.close()

    async def relay_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host.strip("[]"), port)
        await asyncio.gather(copy_stream(client_reader, server_writer), copy_stream(server_reader, client_writer), return_exceptions=True)

    async def serve_connections():
        asyncio.get_running_loop().add_reader(exit_reader, os._exit, 0)
        await (await asyncio.start_server(relay_connection, sock=listener)).serve_forever()

    asyncio.run(serve_connections())


def build_client_command(address, has_certificate):
    certificate_flags = ["--certificate-file", f"{scratch_directory}/host.pem"] if has_certificate else []
    return ["mirrorfs", "--mds-address", address, "--connect-timeout", "60s", *certificate_flags]


def run_locally(command):
    return subprocess.run(command, capture_output=True).returncode == 0


def run_in_guest(command):
    return guest.run_code("result = subprocess.run(command, capture_output=True).returncode == 0", command=command)


def mount_fuse(name, address, has_certificate=False):
    """Returns the process of the mount, or None if it has failed."""
    directory = f"{scratch_directory}/{name}"
    process = start_process([*build_client_command(address, has_certificate), "mount", directory], stderr=subprocess.DEVNULL)
    while process.poll() is None:
        with open("/proc/self/mounts") as mounts:
            if f" {directory} fuse" in mounts.read():
                return process
        time.sleep(0.02)
    return None


def stop_process(process):
    process.terminate()
    process.wait()


def mount_linux(directory, address):
    host, port = address.rsplit(":", 1)
    guest.run_code("os.makedirs(directory, exist_ok=True)", directory=directory)
    return run_in_guest(["mount", "-t", "nfs", "-o", f"vers=4.2,port={port},sync,retry=0", f"{host}:/", directory])


def mount_clients(case):
    global fuse_process, has_linux_mount
    fuse_process = mount_fuse("connected", mds_address, case.requires_certificate)
    has_linux_mount = not case.requires_certificate
    if not fuse_process or has_linux_mount and not mount_linux("/mnt", mds_address):
        exit_with_result(False, f"a mount failed with {case.options!r}, after {failures}")


def unmount_clients():
    if has_linux_mount:
        guest.run_code('subprocess.run(["umount", "/mnt"], check=True)')
    stop_process(fuse_process)


def probe_admission(direct_address, forwarded_address, has_certificate):
    """Returns whether each interface admits a new client."""
    if process := mount_fuse("probe", direct_address, has_certificate):
        stop_process(process)
    is_admitted_by_interface = {
        "FUSE": process is not None,
        "Go": run_locally([*build_client_command(direct_address, has_certificate), "ls", "/"]),
        "gateway": run_locally([*build_client_command(forwarded_address, has_certificate), "ls", "/"]),
    }
    if not has_certificate:
        is_admitted_by_interface["Linux NFS"] = mount_linux("/run/probe", direct_address)
        run_in_guest(["umount", "/run/probe"])
    return is_admitted_by_interface


def count_direct_writes():
    """Returns the number of writes that the guest's one mount has sent to data servers, which is the last of its event counters."""
    return guest.run_code('result = next(int(line.split()[-1]) for line in open("/proc/self/mountstats") if "events:" in line)')


def check_case(case, phase):
    def compare_result(subject, actual, expected):
        if actual != expected:
            failures.append(f"{subject} with {case.options!r} {phase}: {actual}, expected {expected}")

    has_certificate = case.requires_certificate
    run_by_interface = {
        "FUSE": lambda program, path: run_locally([program, f"{scratch_directory}/connected{path}"]),
        "Go": lambda program, path: run_locally([*build_client_command(mds_address, has_certificate), program, path]),
        "gateway": lambda program, path: run_locally([*build_client_command(gateway_address, has_certificate), program, path]),
    }
    if has_linux_mount:
        run_by_interface["Linux NFS"] = lambda program, path: run_in_guest([program, "/mnt" + path])
    for interface, run_call in run_by_interface.items():
        compare_result(f"rights of {interface}", [run_call(program, path.format(next(serials))) for program, path in CALLS], case.rights)
    if has_linux_mount:
        previous_count = count_direct_writes()
        is_written = run_in_guest(["dd", "if=/dev/zero", f"of=/mnt/shared/{next(serials)}", "bs=1M", "count=1"])
        compare_result("write of Linux NFS", is_written, case.rights[2])
        compare_result("layouts of Linux NFS", count_direct_writes() > previous_count, case.grants_linux_layouts)
    for interface, is_admitted in probe_admission(*relay_addresses, has_certificate).items():
        compare_result(f"admission of unprivileged {interface}", is_admitted, case.admits_unprivileged)
    if has_certificate:
        for interface, is_admitted in probe_admission(mds_address, gateway_address, False).items():
            compare_result(f"admission of {interface} without a certificate", is_admitted, False)


def check_settings():
    with open(f"/proc/{next(node['pid'] for node in cluster.get_json('node', 'list') if node['name'] == 'mds0')}/cmdline") as file:
        arguments = file.read().split("\0")[:-1]
    cluster.run_command("node", "kill", "mds0")
    for case in CASES:
        rule_flags = [f"--export={network}{case.options}" for network in NETWORKS]
        mds_process = start_process([argument for argument in arguments if not argument.startswith("--export=")] + rule_flags, stderr=subprocess.DEVNULL)
        mount_clients(case)
        check_case(case, "as the setting")
        unmount_clients()
        stop_process(mds_process)
    cluster.run_command("node", "start", "mds0")


def check_commands():
    mount_clients(CASES[0])
    for case in CASES:
        if case.needs_new_mounts:
            unmount_clients()
        for network in NETWORKS:
            cluster.run_command("export", "add", network + case.options)
        if case.needs_new_mounts:
            mount_clients(case)
        check_case(case, "after the change")
        cluster.run_command("node", "restart", "mds0")
        check_case(case, "after a restart")
        unmount_clients()
        cluster.run_command("node", "kill", "mds0")
        shutil.rmtree(f"{cluster.directory}/mds0")
        cluster.run_command("restore", f"{scratch_directory}/backup")
        cluster.run_command("node", "start", "mds0")
        mount_clients(case)
        check_case(case, "after a restore")
    unmount_clients()


relay_addresses = [start_unprivileged_relay(address) for address in (mds_address, gateway_address)]
with Guest(timeout_seconds=500) as guest:
    check_settings()
    check_commands()
exit_with_result(not failures, f"differences from the rule, with the calls {CALLS}: {failures}")
