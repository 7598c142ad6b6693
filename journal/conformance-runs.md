# Revisions of the conformance runs

The results are in [docs/conformance.md](../docs/conformance.md).

## The latest runs

They used mirrorfs `e6c4b81b` with `--linux-sync` for pynfs, and the revisions of the suites below, at a load average of 100 to 300. Each ran once, and nothing changed.

| Suite | Result |
|---|---|
| pynfs `all`, minor versions 2 and 1 | 186 of 198 and 173 of 184, with the same failed tests |
| pynfs `flex` | 27 of 27 |
| pjdfstest on FUSE, Linux 7.3 | 238 of 238 files, 8,798 tests |

The other pynfs tests, cthon04, fsx and the kernel's NFS client were not repeated.

## The second release

They used mirrorfs `f4f427b`, pynfs `cd47018`, pjdfstest `85a8aea`, cthon04 `d246a59` and fsx `51346b3c`, on a machine with a
load average of 100 to 300. Nothing regressed. ALLOC1 to 3 now pass. DELEG26 is new in pynfs, and needs a delegation.
The mount option `sync` and fsx's `copy_file_range` were not repeated.

## The first release

pynfs passed 183 of 197 and 173 of 183.

| Component | Version |
|---|---|
| mirrorfs | `2a57de9` to `9d55349` |
| pynfs | `github.com/kofemann/pynfs`, `3c14d9e` |
| pjdfstest | `github.com/pjd/pjdfstest`, `85a8aea` |
| cthon04 | `github.com/leil-io/cthon04`, `d246a59` |
| fsx | `ltp/fsx.c` of `github.com/kdave/xfstests`, `63a29724` |
| Kernel clients | Debian's 6.12.124 with `vers=4.2` and 6.1.0-61 with `vers=4.1`, in QEMU |
| FUSE host | Linux 7.3 |

### fsx

| Client | Arguments | Exercises | Result |
|---|---|---|---|
| FUSE | `-N 1000000 -S 1`, `-S 2` and `-S 3` | Read, write, mapped I/O, truncate and `copy_file_range` in 256 KiB | Pass |
| Linux 6.12 and 6.1 | `-N 50000 -S 1` | The same | Pass |
| Linux 6.12 with `sync` | `-N 20000 -S 1` | The same | Pass |
| FUSE; Linux 6.12 | `-N 2000 -S 4 -l 67108864 -o 2097152` | 64 MiB, operations of up to 2 MiB | Pass |
| FUSE | `-N 100000 -S 5 -Z -R -W -r 4096 -w 4096 -t 4096` | `O_DIRECT` | Pass |
| Linux 6.12 | The same with `-N 10000` | The same | Pass |
| FUSE | `-N 50000 -S 1`, `-S 2` and `-S 3` | Those of the first row, and `fallocate` | Pass |
| Linux 6.12 and 6.1, both with `vers=4.2` | `-N 5000 -S 1` | The same | Pass |

The runs with `fallocate` used fsx `51346b3c`, built with `HAVE_LINUX_FALLOC_H`, and three MDS members.
No run used `-c` (close and reopen), with which fsx drops the whole host's page cache.

The counts include operations that fsx skips because the file system lacks them: `fallocate` with a flag, clone,
deduplication, range exchange and atomic writes. The kernel runs used pNFS: `mountstats` counted about 23,600 pNFS
writes in each run of 50,000 operations. Afterwards, `mirrorfs verify /` found identical mirrors of their files.
