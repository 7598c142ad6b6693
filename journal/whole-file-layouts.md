# Why a layout covers the whole file

## Problem

Files reach 20 GB. Splitting a file into segments with their own mirror sets would spread one file over many
data servers, and a repair would lock only one segment. pNFS allows this: a layout has an offset and a length.

## How we knew it fails

A measurement was made before this code existed, on Linux 6.1 and 6.12. With
mirrored 4 MiB segments on different devices, a contiguous write across a boundary sent mirror 0's last batch, up
to 1 MiB, to the *next* segment's device and filehandle. It happened at 9 of 9 boundaries, and `fsync` succeeded.
The mirrors of one request share a single `pg_lseg` in `nfs_pageio_add_request`. We did not repeat the measurement.

## Options

| Option | Result |
|---|---|
| Mirrored segments | Silent loss of saved data on the stock client. |
| Mirrored segments, with the data server refusing writes outside a segment | Measured in the same notes: the client retries forever. |
| Segments for the Go client, whole files for Linux | Not built. One file would need both shapes at once. |
| Striping within a mirror | Linux rejects the layout before 6.18. |
| One mirror set for each file | Chosen. |

## What it costs, and what pays for it

- One file is limited to the bandwidth and the free space of one data server. The nightly run has 25,000 files
  open on 90 servers, so the cluster is still evenly loaded.
- No copy may run while the file has a write intent, and the intent covers the whole file. A 20 GB copy would stop
  the writer for minutes. Bounded pauses with partial mirrors remove that wait; see `repair-state-machine.md`.
- A suspect file is suspect as a whole. Digest comparison makes the copy proportional to the difference.
