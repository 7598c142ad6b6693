# Review of the changes after `9503875`

Someone who had written none of them read the product's changes against the invariants, the RFCs and the upgrade from `035220a`.
The dashboard, `top` and the commands were only sampled, and the changes before `9503875` were not read again.

## Faults

| Fault | Test | Seen before the fix |
|---|---|---|
| A repair added a revoked writer's tail after its quota reservation had ended. | `TestWriteOfRevokedWriterStaysWithinQuota` | 24 MiB in a quota of 16, with and without a restart |
| A writer from before an MDS restart escaped a new byte limit, because its kind was not stored. | `TestNewLimitRecallsWriterFromBeforeRestart` | No recall within a minute |
| The handle of a file in the trash stayed valid. A Linux host with a cached name would change that file instead of its replacement. | `TestHandleOfReplacedFileInTrashIsStale` | A truncate succeeded. |
| The trash restored a private file into another user's directory of the same name. | `TestTrashRestoresNoFileWhoseDirectoryWasRenamedAndReplaced` | The restore succeeded. |
| `cp -u` skipped as newer a file whose overwrite in place was interrupted. | `TestUpdateReplacesFileWhoseOverwriteWasInterrupted` | Skipped without an error |
| `lstat` of a link or FIFO that another host replaces gave `ESTALE`. | `TestStatSucceedsWhileALinkOrFIFOIsReplaced` | 3 of 3 runs failed. |
| A second uncompared source hid the first, so a commit of lost writes succeeded. The first also refused commits of later runs. | `TestSecondUncomparedSourceDoesNotHideTheFirst`, `TestUncomparedSourceRefusesNoCommitOfALaterRun` | From reading |
| A stopped clock hid a revoked write. | `TestRevokedWritesEnterNoCompositeUntilAccepted` | From reading |

Three more were fixed by their authors. Linux takes the change attribute after its ALLOCATE as its own, which hid another host's write.
A prefetched client ID could outlive its session and replay an old CREATE_SESSION. Two private operations had one opcode.

## Checks that found nothing

- A mount of `035220a` and a current one appended to four shared logs and replaced each other's files, under a byte limit and with a
  trash, while a data server and each member restarted: 6,725 records, each once, and no error.
- 14 processes listed, read and looked up files, links and directories for 25 s while another mount changed them. None of 163,000 answers was stale.
- The checker passed seed 10700 with all faults, and 10702 through two mounts under a byte limit and with a trash.

## Limits that remain

These can give an unexpected result under default settings. The kernel's source was not at hand, so the cited lines were not checked again.

| Limit | Reason |
|---|---|
| Linux: an interrupted `close`, a flush canceled before its first WRITE, appends across hosts, `rmdir` of a replaced name | [Source lines and attempts](linux-close.md#what-no-server-can-do) |
| Linux: old pages at a second open; unsaved bytes or zeros between opens | [Source lines](linux-page-cache.md#what-no-server-can-do), [and these](reads-and-clocks.md) |
| Linux: a change can run twice after a long partition | [Source lines](exactly-once-across-restart.md) |
| Linux: a writer exceeds a byte limit | [Attempts](directory-quotas.md#linux) |
| Linux: names and attributes are up to 60 s old; `munmap` saves nothing; on 6.1 a direct write returns 0 | **No source lines.** The first and the last have a [short reason](design-review.md). |
| FUSE: `syncfs`, directory locks, `RWF_APPEND` without `/proc`, split appends, `munmap` before 6.16 | [Source lines and attempts](fuse-correctness.md#what-the-kernel-rules-out) |
| FUSE: old attributes for 20 ms after two simultaneous delays, or after the host's suspension | [The first has attempts](kernel-cache.md), but no line numbers. The second is from reading; only timeouts of 0 avoid it. |
| An unsaved overwrite that was read can be undone. | [It would need a read of every mirror.](uncommitted-tails.md) |
| A small rollback of a single member's disk | [It would need a second server in each commit.](metadata-rollback.md) |
| A restore loses a trailing hole, and undoes a truncate that reached no mirror. | [No data server has a record of either.](restore.md) |
| `cp -u` skips a partial file if its directory could not take the marker of the overwrite. | As cp(1) does |
