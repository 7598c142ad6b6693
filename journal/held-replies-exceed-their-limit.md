# Held replies took all of a host's slots in spite of their limit

**Found by** a run of CI, in which `mds/held-replies-fill-session` failed once.

**Symptom.** One of two data servers fails while 200 jobs of a host each make a directory. That host then reads nothing until the server returns.

**Cause.** Replies that wait for a log witness may take [half of a session's slots](undetected-metadata-rollbacks.md#reads-beside-an-unacknowledged-change). That limit had three gaps.
CI's output does not show which one it met.

| Gap | Measured, with a limit of 64 and 108 slots for a user | Fix |
|---|---|---|
| A change was counted only after it had run, so concurrent ones all found the same free slot. | Up to 108 changes ran. | A CREATE or LINK counts from its admission. |
| The count belonged to the connection, and a client reconnects beside a silent MDS. | 100 changes ran. | It belongs to the session. |
| Every retry of a change was held, also that of a refused one. | 64 changes ran, and 108 slots were taken. | A retry is held only if its first transmission was. |

**Regression.** At first every change counted from its admission, except while it waited for a layout. The independent test of this fix truncated 80 files of a paused writer, which is
another wait, and an unrelated `mkdir` of that host took 5 s. `TestWaitingAttributeChangesBlockNoMkdir` failed with that version.

**What remains.** Except for [a SETATTR of the size](#truncates-that-had-waited-for-one-host), the changes that can wait for a client still count only once they have run. By the source, a burst of them can exceed the limit if the MDS stalls in their midst, or if their waits end together.

**Tests.** `TestConcurrentChangesHoldAtMostHalfOfTheSlots` and two cases of `TestReconnectionHoldsNoFurtherSlots` failed before.
On real processes, with the MDS paused for 4.5 s just after the jobs' start, the read was blocked in 10 of 26 runs before, and in 0 of 16 after.

**Failed attempts.** Random pauses of the script's processes blocked no read in over 60 runs. Counting the directories that had been made showed the first gap.

**Cost.** A Linux host with `nconnect` now has 32 changes in flight in all, and not on each connection, before further ones are repeated after 100 ms. That was not timed.

## Truncates that had waited for one host

**Found by** the independent test of the fix above, whose correction had reopened this gap. The fourth release has it too.

**Symptom.** A host truncated 120 files that a paused mount had open. A data server died during that wait, and the host then read nothing until it returned.

**Cause.** All of them were admitted while no reply was held, and all succeeded when the mount resumed.

**Fix.** A SETATTR of the size repeats the check after its waits, just before the change, and counts from there. That count limits only truncates, so they block no `mkdir`.

**Cost.** A truncate beyond the limit is repeated with its announcement. That was not timed.

**Test.** `mds/waiting-truncates-fill-session`.

**A regression that was kept.** The independent test of that fix found that a truncate can still wait after it is counted, for offline mirrors. 64 of those delayed their host's other truncates by 3.6 to 8.7 s
(`client/waiting-extensions-block-other-truncates`). No fix was attempted. The old bug blocked that host's reads for a whole outage.
