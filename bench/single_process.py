#!/usr/bin/env python3
"""Prints the seconds that one process takes for cached reads and for SQLite in DIRECTORY, and checks the results.

Usage: bench/single_process.py DIRECTORY
"""

import os
import random
import sqlite3
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

BLOCK_SIZE = 4096
FILE_SIZE = 64 << 20
READ_COUNT = 20_000
TRANSACTION_COUNT = 200
ROW_COUNT = 200_000
ROW_SIZE = 100
SCAN_COUNT = 5


@contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}_s={time.monotonic() - start_time:.2f}")


def measure_reads(path: Path) -> None:
    content = os.urandom(FILE_SIZE)
    path.write_bytes(content)
    offsets = random.Random(1).choices(range(0, FILE_SIZE, BLOCK_SIZE), k=READ_COUNT)
    for name, mode in [("read_only_reads", "rb"), ("read_write_reads", "r+b")]:
        with path.open(mode) as file:
            file.read()
            with print_duration(name):
                for offset in offsets:
                    if os.pread(file.fileno(), BLOCK_SIZE, offset) != content[offset : offset + BLOCK_SIZE]:
                        sys.exit(f"{path} has wrong bytes at offset {offset}")


def measure_sqlite(path: Path) -> None:
    with closing(sqlite3.connect(path)) as database:
        database.execute("create table items(value)")
        with print_duration("transactions"):
            for _ in range(TRANSACTION_COUNT):
                with database:
                    database.execute("insert into items values('')")
        with print_duration("bulk_insert"), database:
            database.executemany("insert into items values(randomblob(?))", [(ROW_SIZE,)] * ROW_COUNT)
        with print_duration("scans"):
            for _ in range(SCAN_COUNT):
                (byte_count,) = database.execute("select sum(length(value)) from items").fetchone()
                if byte_count != ROW_COUNT * ROW_SIZE:
                    sys.exit(f"{path} holds {byte_count} bytes, expected {ROW_COUNT * ROW_SIZE}")


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        measure_reads(Path(directory, "data"))
        measure_sqlite(Path(directory, "database"))


if __name__ == "__main__":
    main()
