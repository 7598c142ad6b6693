# Revisions of the conformance runs

The results are in [docs/conformance.md](../docs/conformance.md).

| Component | Version |
|---|---|
| mirrorfs | `2a57de9` to `9d55349` |
| pynfs | `github.com/kofemann/pynfs`, `3c14d9e` |
| pjdfstest | `github.com/pjd/pjdfstest`, `85a8aea` |
| cthon04 | `github.com/leil-io/cthon04`, `d246a59` |
| fsx | `ltp/fsx.c` of `github.com/kdave/xfstests`, `63a29724` |
| Kernel clients | Debian's 6.12.124 with `vers=4.2` and 6.1.0-61 with `vers=4.1`, in QEMU |
| FUSE host | Linux 7.3 |

## fsx

The runs with `fallocate` used fsx `51346b3c`, built with `HAVE_LINUX_FALLOC_H`, and three MDS members.
No run used `-c` (close and reopen), with which fsx drops the whole host's page cache.

The counts include operations that fsx skips because the file system lacks them: `fallocate` with a flag, clone,
deduplication, range exchange and atomic writes. The kernel runs used pNFS: `mountstats` counted about 23,600 pNFS
writes in each run of 50,000 operations. Afterwards, `mirrorfs verify /` found identical mirrors of their files.
