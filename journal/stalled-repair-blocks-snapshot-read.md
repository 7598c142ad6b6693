# An unfinished repair blocked the reads of a snapshot

- **Found by** the third independent test of the core.
- **Symptom:** with three mirrors and one server down, a file was written, closed, put into a snapshot and deleted. It was unreadable there, although two identical mirrors were online.
  Without the deletion, it became unreadable once a second server had stopped with the approval of `ok-to-stop`.
- **Cause:** [such a read waits](snapshot-shares-undecided-mirrors.md) for a clone with two copies, or for the end of the repair. A deleted file gets no clone, and the repair had no third target.
- **Fix:** a repair that finds all mirrors of the latest layout identical records that, until the next grant. Any later source has those bytes, so readers need not wait.
- **Cost:** one field in the stored record of a file under repair, and so a new format version.
- **Tests:** `TestSnapshotOfIdenticalMirrorsIsReadableDuringTheirRepair` failed before. `TestIdenticalMirrorsOfTheLatestLayoutDecideTheContent` checks when the readers still wait.
