# The cp command

## Copying a file onto itself

The local side of `mirrorfs cp` can be a mount of the same cluster, so two paths in different file
systems can name one file, and O_TRUNC would destroy it. Equal inode numbers do not prove identity:
two clusters allocate the same file IDs. Comparing times as well can miss, because a mount caches
attributes. Writing a temporary file and renaming it is safe, but breaks hard links and
`/dev/stdout`, unlike cp(1).

So equal inode numbers across file systems select another write order: no O_TRUNC, every byte
written, the size set last. That is a correct copy if the files differ and changes no byte if they
are the same. Within one file system, identity is certain and the copy is refused.

## Parallelism

Each small file waits for several durable steps, so the rate depends on how many files are in flight.
Measured on 32 cores and one disk shared with other jobs (load average 15 to 27), 6 data servers:

| Copy | `--parallel 32` | `--parallel 128` |
|---|---|---|
| The `test` directory of Go 1.26 to the cluster, two alternating runs | 3.98 s, 3.75 s; 64 MiB | 2.63 s, 2.43 s; 70 MiB |
| 64 files of 16 MiB to the cluster (the second run overwrites the first) | 1.49 s; 345 MiB | 1.86 s; 381 MiB |
| The same files back | 0.50 s; 331 MiB | 0.46 s; 354 MiB |

Memory is the peak resident size. The first default was 32; it is now 128, because most files are
small. One 2 GiB file of random bytes took 7.7 s and 79 MiB to the cluster, and 2.0 s and 50 MiB back.

The mode and mtime are set after the close. An explicit mtime recalls the writer's layout, so setting
it on the open file would add a callback to every file. That callback is [gone](small-files.md), so a temporary file in the
cluster now gets them before its close.
