"""Runs the load and the faults, records each result that is older than a finished save, and classifies that record.

Each counter has one writer, which publishes its value in shared memory before the change and after the save. A reader samples the saved values
before its call, and the started ones after it.
"""
import collections, errno, fcntl, mmap, random, struct
from hosts import *

SEED, DURATION = int(sys.argv[2]), float(os.environ.get("DURATION", 60))
FAULT_KINDS = os.environ.get("FAULTS", "pause cutoff evict restart-mds restart-ds").split()
TABLE_CALLS = os.environ.get("CALLS", "store store pwrite save save reopen resize allocate truncate").split()
SLOT_COUNT, SLOT_SIZE, RECORD_COUNT, WORD = 24, 520, 4, struct.Struct("<q")
TABLE_SIZE = SLOT_COUNT * SLOT_SIZE
# GUARD_SECONDS is the silence after which the MDS stops waiting. RETURN_SECONDS bounds a mount's revalidation after its return.
GUARD_SECONDS, RETURN_SECONDS, STALL_SECONDS = 4, 2, 120

class Counters:
    def __init__(self, count):
        self.started, self.saved = context.RawArray("q", count), context.RawArray("q", count)

table, index, markers, ledger, log = Counters(SLOT_COUNT), Counters(SLOT_COUNT), Counters(HOST_COUNT), Counters(RECORD_COUNT), Counters(1)
truncates, save_times = Counters(HOST_COUNT), context.RawArray("d", SLOT_COUNT)
call_counts, is_finished, findings = context.RawArray("q", 64), context.RawValue("b"), context.SimpleQueue()

def record_finding(kind, host, name, start_time, text):
    findings.put(dict(kind=kind, host=host, name=name, start=start_time, end=time.monotonic(), text=text))

def open_mapping(host, name, flags, size):
    descriptor = os.open(get_host_path(host, name), flags)
    return descriptor, mmap.mmap(descriptor, size, prot=mmap.PROT_READ | (mmap.PROT_WRITE if flags == os.O_RDWR else 0))

def store_word(mapping, offset, value):
    with memoryview(mapping) as view, view.cast("q") as words:
        words[offset // WORD.size] = value

def truncate_table(host, descriptor, size):
    truncates.started[host] += 1
    os.ftruncate(descriptor, size)
    truncates.saved[host] = truncates.started[host]

def change_table(host, generator):
    """Changes every third slot of a file that all hosts map, and resizes its tail."""
    descriptor, mapping = open_mapping(host, "table", os.O_RDWR, TABLE_SIZE)
    unsaved = {}
    while not is_finished.value:
        call, slot = generator.choice(TABLE_CALLS), generator.randrange(host, SLOT_COUNT, HOST_COUNT)
        if call in ("store", "pwrite"):
            unsaved[slot] = table.started[slot] = table.started[slot] + 1
            if call == "store":
                store_word(mapping, slot * SLOT_SIZE, unsaved[slot])
            else:
                os.pwrite(descriptor, WORD.pack(unsaved[slot]), slot * SLOT_SIZE)
        elif call in ("save", "reopen"):
            if call == "save":
                os.fsync(descriptor)
            else:
                mapping.close()
                os.close(descriptor)
                descriptor, mapping = open_mapping(host, "table", os.O_RDWR, TABLE_SIZE)
            for slot in list(unsaved):
                save_times[slot], table.saved[slot] = time.monotonic(), unsaved.pop(slot)
        elif call == "resize":
            truncate_table(host, descriptor, TABLE_SIZE + generator.randrange(0, 20000, WORD.size))
        elif call == "allocate":
            os.posix_fallocate(descriptor, 0, TABLE_SIZE + generator.randrange(0, 20000, WORD.size))
        else:
            markers.started[host] += 1
            os.pwrite(descriptor, WORD.pack(markers.started[host]), TABLE_SIZE + host * 4096)
            os.fsync(descriptor)
            truncate_table(host, descriptor, TABLE_SIZE)
            markers.saved[host] = markers.started[host]
        yield

def change_index(host, generator):
    """Overwrites a file that the other hosts only read."""
    descriptor = os.open(get_host_path(host, "index"), os.O_WRONLY)
    while not is_finished.value:
        slot = generator.randrange(SLOT_COUNT)
        index.started[slot] += 1
        os.pwrite(descriptor, WORD.pack(index.started[slot]), slot * SLOT_SIZE)
        os.fsync(descriptor)
        index.saved[slot] = index.started[slot]
        yield

def get_log_content(version):
    """Even versions are truncates, and odd ones appends."""
    return WORD.pack(-1) * 10 + WORD.pack(version) * (version % 2 * (version * 7919 % 1500 + 1))

def change_log(host, _):
    descriptor = os.open(get_host_path(host, "log"), os.O_WRONLY | os.O_APPEND)
    while not is_finished.value:
        log.started[0] += 2 - log.started[0] % 2
        os.ftruncate(descriptor, len(get_log_content(0)))
        log.saved[0] = log.started[0]
        yield
        log.started[0] += 1
        os.write(descriptor, get_log_content(log.started[0])[len(get_log_content(0)):])
        os.fsync(descriptor)
        log.saved[0] = log.started[0]
        yield

def change_ledger(host, generator):
    """Increments records of one page through a mapping, under record locks."""
    descriptor, mapping = open_mapping(host, "ledger", os.O_RDWR, RECORD_COUNT * WORD.size)
    while not is_finished.value:
        record = generator.randrange(RECORD_COUNT)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, WORD.size, record * WORD.size)
        start_time, saved = time.monotonic(), ledger.saved[record]
        value = WORD.unpack_from(mapping, record * WORD.size)[0]
        store_word(mapping, record * WORD.size, value + 1)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, WORD.size, record * WORD.size)
        # The unlock fails after the loss of the lock.
        if value < saved:
            record_finding("undone save", host, "ledger", start_time, f"record {record} has {value} under its lock, but {saved} was saved")
        ledger.saved[record] = max(ledger.saved[record], value + 1)
        yield

def check_slots(host, name, counters, method, read_content):
    start_time, saved, truncated = time.monotonic(), counters.saved[:], markers.saved[:]
    is_truncating = truncates.saved[host] < truncates.started[host]
    content = read_content()
    if len(content) < TABLE_SIZE:
        return record_finding("short read", host, name, start_time, f"{method} gave {len(content)} bytes")
    for slot in range(SLOT_COUNT):
        if not saved[slot] <= (value := WORD.unpack_from(content, slot * SLOT_SIZE)[0]) <= counters.started[slot]:
            return record_finding("old bytes", host, name, start_time, f"{method} gave {value} in slot {slot}, saved {saved[slot]}" + ", during a truncate" * is_truncating + (
                f", {start_time - save_times[slot]:.3f} s after that save" if name == "table" else ""))
    for writer, offset in enumerate(range(TABLE_SIZE, len(content) - WORD.size + 1, 4096)[:HOST_COUNT]):
        if 0 < (value := WORD.unpack_from(content, offset)[0]) <= truncated[writer]:
            # Only the first marker shares a page with the slots.
            kind = "truncated bytes" + " in a stored page" * (writer == 0) + " during a truncate" * is_truncating
            return record_finding(kind, host, name, start_time, f"{method} gave marker {value} of host {writer}, truncated {truncated[writer]}")

def read_slots(host, generator, name, counters):
    """Sends no request of its own, so it goes on while its mount is silent."""
    descriptor, mapping = open_mapping(host, name, os.O_RDONLY, TABLE_SIZE)
    while not is_finished.value:
        check_slots(host, name, counters, *generator.choice([("load", lambda: mapping[:]), ("sendfile", lambda: transfer_range(descriptor, 0, 1 << 15))]))
        yield

def read_log(host, _):
    descriptor = os.open(get_host_path(host, "log"), os.O_RDONLY)
    while not is_finished.value:
        start_time, saved = time.monotonic(), log.saved[0]
        content = transfer_range(descriptor, 0, 1 << 15)
        versions = [get_log_content(version) for version in range(saved, log.started[0] + 1)]
        if len(content) < min(map(len, versions)):
            record_finding("old size", host, "log", start_time, f"sendfile gave {len(content)} bytes after version {saved}")
        elif not any(version.startswith(content) for version in versions) and not all(
                any(version[offset:offset + WORD.size] == content[offset:offset + WORD.size] for version in versions) for offset in range(0, len(content), WORD.size)):
            record_finding("old bytes", host, "log", start_time, f"sendfile gave {set(memoryview(content).cast('q'))} after version {saved}")
        yield

class Worker:
    """A process that is started again after an error or a signal."""

    def __init__(self, worker_index, host, name, run_calls, *arguments):
        self.index, self.host, self.name, self.run_calls, self.arguments, self.run_count = worker_index, host, name, run_calls, arguments, 0
        self.is_writer = run_calls.__name__.startswith("change")
        self.start_process()

    def start_process(self):
        self.run_count, self.start_time, self.process = self.run_count + 1, time.monotonic(), context.Process(target=self.run_process, daemon=True)
        self.process.start()

    def run_process(self):
        generator = random.Random(f"{SEED} {self.index} {self.run_count}")
        try:
            for _ in self.run_calls(self.host, generator, *self.arguments):
                call_counts[self.index] += 1
                time.sleep(generator.random() * (0.02 if self.is_writer else 0.004))
        except OSError as error:
            os._exit(error.errno)

    def check_process(self):
        if self.process.exitcode:
            result = errno.errorcode[self.process.exitcode] if self.process.exitcode > 0 else signal.Signals(-self.process.exitcode).name
            record_finding("failed save" if self.is_writer else "failed read", self.host, self.name, self.start_time, result)
            self.start_process()

def find_excuse(finding, faults):
    """Returns None for a violation."""
    own_faults = [fault for fault in faults if fault["host"] == finding["host"] and fault["start"] < finding["end"]]
    silences = [fault for fault in own_faults if fault["kind"] in ("pause", "cutoff") and fault["end"] - fault["start"] > GUARD_SECONDS]
    if finding["kind"] == "failed save":
        losses = [fault for fault in own_faults if fault["end"] + RETURN_SECONDS > finding["start"] and (fault["kind"] == "evict" or fault in silences)]
        is_lost_lock = finding["name"] == "ledger" and any(fault["kind"] == "evict" for fault in losses)
        return "a revoked writer gets an error" if losses and finding["text"] == "EIO" or is_lost_lock and finding["text"] == "SIGBUS" else None
    if finding["kind"] == "truncated bytes in a stored page during a truncate":
        return "a truncating host keeps a dirty page"
    is_silent = any(fault["start"] + GUARD_SECONDS - 1 < finding["start"] < fault["end"] + RETURN_SECONDS for fault in silences)
    if is_silent and finding["name"] == "table" and finding["kind"].startswith(("old bytes", "truncated bytes")):
        return "a silent mount keeps a file with a dirty page"
    return None

def inject_faults(faults, end_time):
    generator = random.Random(SEED)
    while FAULT_KINDS and time.monotonic() < end_time - 10:
        time.sleep(generator.uniform(1, 4))
        fault = dict(kind=generator.choice(FAULT_KINDS), host=generator.randrange(HOST_COUNT), start=time.monotonic())
        inject_fault(fault["kind"], fault["host"], generator.choice([1, 3, 7]))
        faults.append(fault | dict(end=time.monotonic()))

start_mounts()
for name, content in dict(table=bytes(TABLE_SIZE), index=bytes(TABLE_SIZE), ledger=bytes(RECORD_COUNT * WORD.size), log=get_log_content(0)).items():
    write_file(get_host_path(0, name), content)
roles = [(0, "index", change_index), (1, "log", change_log), (1, "index", read_slots, "index", index), (2, "index", read_slots, "index", index), (0, "log", read_log), (2, "log", read_log)]
for host in range(HOST_COUNT):
    roles += [(host, "table", change_table), (host, "table", read_slots, "table", table), (host, "ledger", change_ledger)]
workers, faults, record, start_time = [Worker(worker_index, *role) for worker_index, role in enumerate(roles)], [], [], time.monotonic()
injector = threading.Thread(target=inject_faults, args=(faults, start_time + DURATION))
injector.start()
threading.Thread(target=lambda: record.extend(iter(findings.get, None)), daemon=True).start()
while any(worker.process.exitcode != 0 for worker in workers):
    is_finished.value = time.monotonic() > start_time + DURATION and not injector.is_alive()
    if time.monotonic() > start_time + DURATION + STALL_SECONDS:
        for mount in mounts:
            mount.send_signal(signal.SIGQUIT)
        time.sleep(2)
        run_program("sh", "-c", f"cat {cluster_directory}/logs/mount* >&2")
        sys.exit(f"seed {SEED}: calls still wait: {[(worker.host, worker.run_calls.__name__) for worker in workers if worker.process.is_alive()]}")
    for worker in workers:
        worker.check_process()
    time.sleep(0.05)
for name, counters, slot_size in [("table", table, SLOT_SIZE), ("index", index, SLOT_SIZE), ("ledger", ledger, WORD.size)]:
    content = run_program("sh", "-c", f"mirrorfs cat --cluster {cluster_directory} /{name} | od -An -v -td8 -w8").stdout.split()
    for slot, saved in enumerate(counters.saved):
        if (value := int(content[slot * slot_size // WORD.size])) < saved:
            record_finding("undone save", None, name, time.monotonic(), f"slot {slot} ends with {value}, but {saved} was saved")
wait_until(findings.empty, "the end of the record")
time.sleep(0.1)
violations = [finding for finding in record if not find_excuse(finding, faults)]
for event in sorted(faults + violations[:40], key=lambda event: event["start"]):
    print(f"{event['start'] - start_time:7.3f} to {event['end'] - start_time:7.3f} host {event['host']}: {event['kind']} {event.get('name', '')} {event.get('text', '')}")
counts = collections.Counter(find_excuse(finding, faults) or f"VIOLATION: {finding['kind']} in {finding['name']}" for finding in record)
print(f"seed {SEED}: {sum(call_counts[worker.index] for worker in workers if worker.is_writer)} changes, "
      f"{sum(call_counts[worker.index] for worker in workers if not worker.is_writer)} reads, {len(faults)} faults, {dict(counts)}")
sys.exit(int(bool(violations)))
