# Member disks that fill

## Problem

Members have the same metadata on equal disks, so they fill together. With 8 MiB of 1 GiB left, the health was `Healthy`.
A job's creates then put all three into a crash loop, in which `cat`, `rm` and `status` failed.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Survive `ENOSPC` in the log and in Pebble | A read needs a durable client record, and a deletion writes before it frees. Surviving without space would serve nothing. |
| The leader refuses growth when its own disk is short | One full disk costs a failover of 1.2 s today, and would instead fail jobs beside two members with space. |
| A threshold without a reserve file | Another program can pass the threshold between two measurements, or while the member is stopped. |
| **Each member reports a level, the leader refuses when no majority has space, and a reserve file backs the margin** | Chosen |

## Details

- The reserve file's size is a function of the free space alone, so there is no state to recover. A program that keeps writing takes
  all that the file releases, and still stops the member: only a file system of its own prevents that.
- As on a data server, the file exists only below 4 GiB of free space, because many local clusters can share a disk.
- The health warns at an absolute amount, because a tenth of a large shared disk is years of metadata. The alert also has the usual 15%.
- Only new names and extended attributes are refused. Refusing writes to open files would lose a running job's output to save a few hundred bytes.
- The reports use the operator API, which leaves the members' wire format as it is.
