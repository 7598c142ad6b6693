"""One io_uring request at a time."""
import ctypes, mmap, os, struct

IORING_OP_READ, IORING_OP_WRITE = 22, 23
IO_URING_SETUP, IO_URING_ENTER, IORING_OFF_SQES = 425, 426, 0x10000000
libc = ctypes.CDLL(None, use_errno=True)


class Ring:
    def __init__(self):
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = libc.syscall(IO_URING_SETUP, 1, parameters)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), "io_uring_setup failed")
        self.submission_tail_offset, self.completion_head_offset, self.completions_offset = parameters[11], parameters[20], parameters[25]
        self.queues, self.submission = mmap.mmap(self.descriptor, mmap.PAGESIZE), mmap.mmap(self.descriptor, 64, offset=IORING_OFF_SQES)
        self.request_count = 0

    def run_request(self, opcode, descriptor, buffer, offset, flags=0, hides_entry=False):
        """Returns the byte count. flags holds the RWF_* bits. hides_entry has the effect of an early reuse, and ends the ring's use."""
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        struct.pack_into("BBHiQQII", self.submission, 0, opcode, 0, 0, descriptor, offset, address, len(buffer), flags)
        completion_offset = self.completions_offset + self.request_count % 2 * 16
        self.request_count += 1
        if hides_entry:
            self.submission.close()
        struct.pack_into("I", self.queues, self.submission_tail_offset, self.request_count)
        assert libc.syscall(IO_URING_ENTER, self.descriptor, 1, 1, 1, None, None) == 1
        _, result = struct.unpack_from("Qi", self.queues, completion_offset)
        struct.pack_into("I", self.queues, self.completion_head_offset, self.request_count)
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result
