"""The load and the faults of clones-survive-device-faults."""
import glob, json, os, random, shutil, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

cluster_directory, scratch_directory = sys.argv[1:3]
seed, fault_count = map(int, sys.argv[3:])
SERVERS = [f"ds{index}" for index in range(4)]
WRITER_COUNT, MAX_FILE_COUNT, MAX_SNAPSHOT_COUNT, CHANGE_COUNT = 2, 10, 2, 25
CLONED_SIZE = 1_100_000  # A mount clones only files of over 1 MiB.
TIMEOUT_SECONDS = 180


def run_command(*arguments):
    result = subprocess.run(["mirrorfs", "--cluster", cluster_directory, "--connect-timeout", "60s", *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode:
        raise RuntimeError(f"mirrorfs {' '.join(arguments)}: {result.stderr.strip()}")
    return result.stdout


def wait_until_healthy():
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (health := json.loads(run_command("status", "--json"))["health"])["state"] != "Healthy":
        if time.monotonic() > deadline:
            raise RuntimeError(f"the health is {health} after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


class Writer:
    """Changes the files of one tree, and keeps the expected content of each file and snapshot."""

    def __init__(self, index):
        self.tree = f"/tree{index}"
        self.directory = f"{cluster_directory}/mount/0{self.tree}"
        self.generator = random.Random(f"{seed} {index}")
        self.content_by_name, self.files_by_snapshot, self.change_count = {}, {}, 0
        os.mkdir(self.directory)
        self.write_file("first", 0, self.generator.randbytes(CLONED_SIZE))

    def write_file(self, name, offset, data):
        with open(f"{self.directory}/{name}", "r+b" if name in self.content_by_name else "wb") as file:
            file.seek(offset)
            file.write(data)
        content = self.content_by_name.get(name, b"")
        self.content_by_name[name] = content[:offset] + data + content[offset + len(data):]

    def change_tree(self):
        generator, self.change_count = self.generator, self.change_count + 1
        name, new_name = generator.choice(sorted(self.content_by_name)), str(self.change_count)
        path, content = f"{self.directory}/{name}", self.content_by_name[name]
        change = generator.choice(["clone"] * 4 + ["overwrite"] * 6 + ["append", "append", "create", "zero", "truncate", "snapshot"])
        if len(self.content_by_name) > MAX_FILE_COUNT:
            os.unlink(path)
            del self.content_by_name[name]
        elif change == "clone":
            subprocess.run(["cp", path, f"{self.directory}/{new_name}"], check=True)
            self.content_by_name[new_name] = content
        elif change == "create":
            self.write_file(new_name, 0, generator.randbytes(generator.choice([20_000, CLONED_SIZE])))
        elif change == "truncate":
            size = generator.randrange(CLONED_SIZE, CLONED_SIZE + 200_000)
            os.truncate(path, size)
            self.content_by_name[name] = content[:size].ljust(size, b"\0")
        elif change == "snapshot":
            self.replace_snapshot(new_name)
        else:
            data = bytes(100_000) if change == "zero" else generator.randbytes(generator.choice([10, 4096, 9000, 200_000]))
            offset = len(content) if change == "append" else generator.randrange(len(content)) & generator.choice([-1, -4096])
            self.write_file(name, offset, data)

    def replace_snapshot(self, name):
        run_command("snapshot", "create", self.tree, name)
        self.files_by_snapshot[name] = dict(self.content_by_name)
        if len(self.files_by_snapshot) > MAX_SNAPSHOT_COUNT:
            deleted = self.generator.choice(sorted(self.files_by_snapshot))
            run_command("snapshot", "delete", self.tree, deleted)
            del self.files_by_snapshot[deleted]

    def check_content(self):
        """Reads with a new client, so that no cache can supply the data. Returns the number of files."""
        files_by_path = {self.tree: self.content_by_name} | {f"{self.tree}/.snapshot/{name}": files for name, files in self.files_by_snapshot.items()}
        output_directory = f"{scratch_directory}{self.tree}"
        for path, files in files_by_path.items():
            run_command("cp", "-r", f"mirrorfs:{path}", output_directory)
            for name in {*files, *os.listdir(output_directory)}:
                with open(f"{output_directory}/{name}", "rb") as file:
                    if file.read() != files.get(name):
                        raise RuntimeError(f"{path}/{name} has changed")
            shutil.rmtree(output_directory)
        return sum(map(len, files_by_path.values()))


def run_load(run_fault=lambda: None):
    """Each writer makes at least CHANGE_COUNT changes, and continues until run_fault has returned."""
    has_ended = threading.Event()

    def run_writer(writer):
        last_change_count = writer.change_count + CHANGE_COUNT
        while writer.change_count < last_change_count or not has_ended.is_set():
            writer.change_tree()

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(run_writer, writers)
        try:
            run_fault()
        finally:
            has_ended.set()
        list(results)


def list_device_paths(directory, device):
    """A local cluster has the fast directory in the subdirectory store-* of the server's directory."""
    return [path for path in glob.glob(f"{directory}/*") if os.path.basename(path).startswith("store-") == (device == "ssd")]


def restart_server(server, change_disk):
    run_command("node", "kill", server)
    change_disk(f"{cluster_directory}/{server}")
    run_command("node", "start", server)


def replace_device(directory, device, image_directory):
    """Replaces the files of device with those in image_directory, or with none if that is None."""
    paths = list_device_paths(directory, device)
    subprocess.run(["rm", "-r", *paths], check=True)
    if image_directory:
        subprocess.run(["mv", *list_device_paths(image_directory, device), directory], check=True)
        shutil.rmtree(image_directory)
    elif device == "ssd":
        subprocess.run(["mkdir", *paths], check=True)


def lose_device(server, device):
    run_load(lambda: restart_server(server, lambda directory: replace_device(directory, device, None)))


def roll_back_device(server, device):
    """The image precedes a repair, a load and a checkpoint."""
    image_directory = f"{scratch_directory}/image"
    run_load(lambda: restart_server(server, lambda directory: subprocess.run(["cp", "-a", directory, image_directory], check=True)))
    if generator.random() < 0.5:
        run_load(lambda: run_command("node", "restart", server))
    wait_until_healthy()
    run_load(lambda: restart_server(server, lambda directory: replace_device(directory, device, image_directory)))


def drain_server(server):
    run_load(lambda: run_command("drain", server))
    run_command("set-server-state", server, "active")


def rebuild_server(server):
    run_load(lambda: (run_command("node", "kill", server), run_command("set-server-state", server, "dead")))
    run_load(lambda: (run_command("node", "start", server), run_command("set-server-state", server, "active")))


RUN_FAULT_BY_NAME = {
    "lost SSD": lambda server: lose_device(server, "ssd"),
    "lost hard disk": lambda server: lose_device(server, "hard disk"),
    "old SSD": lambda server: roll_back_device(server, "ssd"),
    "old hard disk": lambda server: roll_back_device(server, "hard disk"),
    "drain": drain_server,
    "rebuild": rebuild_server,
    "crash": lambda server: run_load(lambda: restart_server(server, lambda _: None)),
    "rebuild with an MDS restart": lambda server: (rebuild_server(server), run_load(lambda: run_command("node", "restart", "mds0"))),
}

generator = random.Random(seed)
writers = [Writer(index) for index in range(WRITER_COUNT)]
for writer in writers:
    writer.replace_snapshot("first")
run_load()
wait_until_healthy()
faults, read_count = [], 0
for _ in range(fault_count):
    faults = faults or generator.sample(sorted(RUN_FAULT_BY_NAME), len(RUN_FAULT_BY_NAME))
    fault, server = faults.pop(), generator.choice(SERVERS)
    print(f"{fault} of {server}", flush=True)
    RUN_FAULT_BY_NAME[fault](server)
    for lost_server in generator.sample(SERVERS, len(SERVERS)):
        wait_until_healthy()
        run_command("node", "kill", lost_server)
        read_count += sum(writer.check_content() for writer in writers)
        run_command("node", "start", lost_server)
    wait_until_healthy()
run_command("wait")
for path in "/", *(f"{writer.tree}/.snapshot" for writer in writers):
    run_command("verify", path)
print(f"{read_count} reads were right, after {fault_count} faults and {sum(writer.change_count for writer in writers)} changes")
