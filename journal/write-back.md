# Which unsaved writes a client may repeat

## Problem

A client keeps each write until it is saved, and repeats it under its next write grant if the first grant ends too
early. Release 035220a decided that from mtime, ctime and one flag for the whole log, and lost saved data in six ways:
an overwrite in the log stopped appends from moving, a revoked or killed writer overwrote its own retry, recovered sizes
changed no ctime, and the two records of one append moved separately. To keep the next grant, the client also reported
an error against a healthy mirror, which caused repairs. All have one cause: the client guessed what had happened
between its two grants.

## Rule

1. **A write is accepted only under a grant.** `Write` waits for one. It also waits during a recall, and until the
   writes of the earlier grant have been repeated.
2. **Each grant names two earlier epochs**: that of the latest grant to another client, and that of the latest truncate.
   Both are in the file's durable record. The grant is *consecutive* if neither exceeds the client's previous epoch.
3. **The written prefix is final.** The oldest records, as far as every mirror has acknowledged all of them, are never
   sent again. They need only a commit.
4. **Under a consecutive grant, the other records are repeated** at their offsets, in order.
5. **Under any other grant**, the prefix is committed without a size. The rest moves to the end of the file if there was
   no truncate, it consists of whole appends, and none of it is in the file. Otherwise it is discarded with an error.
6. **A client that returns its layout with unsaved writes asks for the next grant.** Other writers and truncates wait.

Rule 3 has since got [an exception](uncommitted-tails.md), and a [relay](write-relay.md) has replaced the limit of 20 s below.

## Argument

Grants and truncates of a file are totally ordered by their epochs. Let write W return under grant G, and let change C
begin afterwards on another host. If C takes effect, it does so under an epoch above G: a grant below G has been
returned or fenced, and rule 5 does not let its overwrites cross G. W reaches the mirrors only under G and grants
consecutive to it, which all precede C's epoch. A moved append is the exception, and it overwrites nothing.

The prefix is in the file, because a revocation fences a mirror that acknowledged it, so all of it precedes that fence,
and the MDS recovers the size before the next grant. This also covers a commit whose reply was lost, or whose GETATTR
was delayed, without the special case of [lost-commit-reply.md](lost-commit-reply.md).

An append is not in the file if it was never sent, if every mirror refused it, or if the recovered size does not exceed
its offset. Anything else cannot be decided, because two clients may append equal bytes. Appends do not move across a
truncate: the last line of a failed job would end up in the output of its retry.

Safety does not depend on rule 6. It only keeps a connected client from reaching rule 5. By rule 1 the backlog cannot
grow while others wait, so the reserved grants end.

## Appends that a crash tears

The first version left the first MiB of a longer append in the file if its client crashed, and called that a limit. The
checker hit it in most runs. Recovering no uncommitted size would cure it, but contradicts rule 3. Instead:

- An append of up to 1 MiB is one WRITE. It waits for the earlier appends, because overtaking one could leave a hole.
  A stream of appends therefore has one WRITE in flight, and later appends merge meanwhile.
- A longer one is announced with a LAYOUTCOMMIT that has a range and no last offset, and its last WRITE waits for the
  others. The source's length then tells whether it is whole. If not, the MDS truncates the mirrors before the next
  grant, and the client repeats all of it. So a contended append must fit into the longest drain, 1.6 s.

## Options

| Question | Options | Choice |
|---|---|---|
| Where do the epochs travel? | A private operation stops tshark from decoding the rest of the compound. An attribute is read apart from the grant. The filehandle is full. | `ffds_stateid`, which an NFSv3 data server never sees. It holds distances from the epoch in the filehandle, so the zeros of an older MDS read as "not consecutive". Linux still gets zeros. |
| How does a client ask for the next grant? | An error report is false evidence. A LAYOUTGET in the compound of the return would block the other files of the batch. | `ff_iostats4` with bytes not delivered, which is true and standard. |
| May a write be buffered without a grant? | It was. Another host's later truncate then comes first, and a connected client would have to discard the write. | No. The LAYOUTGET was needed anyway. |
| Discard the writes of a killed process? | A local disk keeps them, and other processes share the log. | No. They are ordered like any others. |
| Repeat the written prefix under a consecutive grant? | It would reach a replacement mirror sooner. But a reader could see an overlapped write come back. | No. An acknowledged write is as durable as a saved one, and has the same fate in a restore. |
| What limits reserved grants? | 20 s since the first one, as before, ends the reservation of a healthy client in a long outage. | 20 s without a commit, of which one grant counts at most 3 s. |

A recall gives the writer 100 ms. If a write takes longer on every attempt, two writers would cancel each other forever,
so the time doubles, up to 1.6 s, after each recall that saved nothing.

## The mtime

LAYOUTCOMMIT now carries the client's time of the last write, in `loca_time_modify`. The MDS uses it if it lies between
the grant and the commit and does not move the mtime backwards; otherwise that clock is wrong, and it uses its own. The
ctime stays the time of the commit, because an incremental backup on another host must see it change after the data did.

## What the tests found

- Ending a reservation changed the record after `Plan` had chosen a copy, so `StartCopy` refused it. The simulation found
  that in 2 of 4,000 schedules.
- A revocation recovers the mtime from the data server's time of the last write, which is later than the client's. The
  checker saw the mtime of a saved file move by 0.5 ms. A write from before the ctime now leaves it alone.
  On separate machines it still moved by 26 and 45 ms, because that compares two clocks. A measured lag would not cover a
  change of the leader, so the write must now follow the ctime by 1 s. The cost is that an unsaved write within that second
  keeps the earlier mtime. An exact rule needs the committed write count in the file's record, and so a larger commit.
- Two writers of disjoint ranges that each cannot reach a mirror, with no spare server, used to fail alternately.
  Now the first keeps the grant for 20 s and then loses its write with an error. Tracking ranges at the MDS would
  avoid that, at the price of a durable list for each file. It was not built: any spare server avoids it too.
- After a reconnection, reads overlaid unsaved writes for the few milliseconds until the next grant discarded them. The
  checker found that. Reads and attributes now wait for that grant if the file has changed.
- The commit of a written prefix after another client's change moved the mtime of that client's output. It now changes no time.
- Removing a pending append before every grant made the simulation repair files without a fault: after an extending
  truncate, the mirrors' lengths still differed. A writer that has reserved the grant now keeps its append pending.
- The simulation tore an append whose last WRITE reached only the source, which then failed before the copy. The append
  now stays pending while a fenced mirror lacks it. If that mirror is unreachable or has restarted, the MDS cannot rule
  out that the client has all acknowledgments, so a loss of the source on top of that can still tear it.
- After an MDS restart, the client waited for its writes in flight without a timeout. One that hung outlasted the
  reservation, and the checker saw a connected client get `ErrDataLost`. They are now canceled after 1.6 s.
- Checker seed 9374 gave `ErrAppendInterrupted` to a client that hung on one mirror and could reach the MDS. The logs fit
  this order: its drain had grown to 1.6 s, its follower lost the leader, and the recall timeout of 2 s then revoked it
  without a reservation. A scenario with a drain above the timeout gave the same error. Two rules close that kind:
  a writer that has answered the recall keeps the next grant when it is revoked, which delays the others by 3 s more if it
  dies after its answer; and a pause of the MDS extends the recall and reservation timeouts, as it already did leases.
  A third, a heartbeat during a hung write, proved redundant: the periodic route query already detects a paused forwarder.

## A reservation across a failover

In checker seed 11333 a connected client lost unsaved writes to another client's truncate. It had just reported a failed mirror when the leader
stalled, and it found the new one 3.6 s after the truncating client did. We infer that it had returned its layout, so that no intent made the
file wait for its grace period, and its 3 s reservation ran out. That timeout now starts at the end of the writer's grace period.
Why 46 clients took 2 s to leave the deposed leader was not examined.

## A repeated commit after two restarts ([fixed later](two-restarts-give-data-lost.md))

In checker seed 11407 a connected appender got `ErrDataLost` 26 ms after a call had returned under a new grant. All servers had been
killed twice within 1.5 s, and one data server returned late. Without truncates and overwrites, only the refused commit of a
superseded prefix gives that error. The logs name neither the file's mirrors nor the reason for the refusal, so this order is inferred:

1. The commit and the layout return became durable, and the first crash lost their reply. No reservation was due.
2. After the second crash another appender got a grant while one mirror was down. The other became an uncompared source.
3. The first client repeated its commit, with receipts from two runs earlier. `Registry.RecordReceipt` confirms only those of
   the current and the previous run, so `RecordUnconfirmedReceipt` refused it. A superseded prefix cannot be sent again.

In that order the append is in the file and the error is spurious, but the client also discards its later unsaved writes.

Design: the server record keeps a bounded list of earlier runs, each with the boot sequence of its successor. `beginRun` lowers every
entry to the new boot sequence, and a restore clears the list. A receipt is confirmed up to its run's entry. That needs a new version
of the Keyed format with a fixture, and the same rule in the simulation's registry and in `model/rollback_witness.pml`.

Two shortcuts were rejected. Accepting every superseded commit could report writes as saved that an old disk has lost.
`Inode.CommittedWrite` cannot identify the repetition, because the next writer's commit replaces it.
