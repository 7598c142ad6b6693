"""A TCP proxy that can cut a host off from a server at a chosen RPC reply."""
import contextlib
import socket
import threading

LAST_FRAGMENT_FLAG = 1 << 31
# The result of a TEST_STATEID with one NFS4ERR_BAD_STATEID, which precedes the OPEN of a recovery.
FAILED_TEST_STATEID = b"".join(word.to_bytes(4, "big") for word in (55, 0, 1, 10025))
# The results of a PUTFH and a LAYOUTRETURN.
ACCEPTED_LAYOUT_RETURN = b"".join(word.to_bytes(4, "big") for word in (22, 0, 51, 0))
# The results of a PUTFH and an OPEN.
ACCEPTED_OPEN = b"".join(word.to_bytes(4, "big") for word in (22, 0, 18, 0))


def read_records(connection):
    """Yields each RPC record with its 4-byte marker, which the XID follows."""
    stream = connection.makefile("rb")
    while marker := stream.read(4):
        yield marker + stream.read(int.from_bytes(marker, "big") & ~LAST_FRAGMENT_FLAG)


def end_connection(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class PartitionProxy:
    def __init__(self, server_address):
        self.server_address = tuple(server_address.rsplit(":", 1))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.connections = []
        self.is_partitioned = threading.Event()
        self.pattern = self.xid = None
        self.delivers_reply = False
        self.before_next_reply = None
        self.blocks_later_replies = True
        self.held_pattern, self.is_reply_held, self.is_reply_released = None, threading.Event(), threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def schedule_partition(self, pattern, delivers_reply):
        """The partition starts at the reply to the next call that contains pattern."""
        self.pattern, self.delivers_reply = pattern, delivers_reply

    @contextlib.contextmanager
    def hold_reply(self, pattern, blocks_later_replies=True):
        """Delays the first reply that contains pattern until the end of the block. Yields the event of its arrival."""
        self.is_reply_held.clear()
        self.is_reply_released.clear()
        self.blocks_later_replies, self.held_pattern = blocks_later_replies, pattern
        yield self.is_reply_held
        self.is_reply_released.set()

    def send_after_release(self, host, record, send_mutex):
        self.is_reply_released.wait()
        with send_mutex:
            host.sendall(record)

    def end_partition(self):
        connections, self.connections = self.connections, []
        self.is_partitioned.clear()
        for connection in connections:
            end_connection(connection)

    def accept_connections(self):
        while True:
            host = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.server_address)
            except ConnectionRefusedError:
                host.close()
                continue
            self.connections += [host, server]
            for function in (self.forward_calls, self.forward_replies):
                threading.Thread(target=function, args=(host, server), daemon=True).start()

    def forward_calls(self, host, server):
        with contextlib.suppress(OSError):
            for record in read_records(host):
                if self.is_partitioned.is_set():
                    continue
                if self.pattern and self.pattern in record:
                    self.pattern, self.xid = None, record[4:8]
                server.sendall(record)

    def forward_replies(self, host, server):
        send_mutex = threading.Lock()
        with contextlib.suppress(OSError):
            for record in read_records(server):
                callback, self.before_next_reply = self.before_next_reply, None
                if callback:
                    callback()
                if self.held_pattern and self.held_pattern in record:
                    self.is_reply_held.set()
                    if not self.blocks_later_replies:
                        self.held_pattern = None
                        threading.Thread(target=self.send_after_release, args=(host, record, send_mutex), daemon=True).start()
                        continue
                    self.is_reply_released.wait()
                is_delivered = not self.is_partitioned.is_set()
                if record[4:8] == self.xid:
                    self.xid, is_delivered = None, self.delivers_reply
                    self.is_partitioned.set()
                if is_delivered:
                    with send_mutex:
                        host.sendall(record)
        end_connection(host)
