# Reads of uncommitted data, and clocks

## A size from before a truncate

The client checked only two attempts of a read, and a late GETATTR reply could validate an old size again. Both were
special cases of one missing rule: **a read stays within the size at its layout's grant.** A later truncate makes the
data server refuse that handle, and an earlier one shows in that size. The attempts are now unbounded. Each needs a
new truncate, whose recall already repeated the READ without a bound.

No server can give Linux that rule. It sends no GETATTR with LAYOUTGET (6.12, `fs/nfs/nfs4xdr.c:3095`), takes no attributes
from a data server (`nfs3proc.c:865`), and fills a short read with zeros up to its cached size (`read.c:174`). Hiding the
append would replace bytes that a program wrote by zeros that none wrote.

## A revoked writer's write on an unfenced mirror

| Option | Verdict |
|---|---|
| A data server serves objects under write only with a lease from the MDS | On paper. It covers Linux. But each revocation must wait for the lease, and a slow server is left unfenced while it has one. |
| The client fetches the attributes after such a read | On paper. A GETATTR can wait 35 s for a Linux flush. |
| **TEST_STATEID after the read** | Built. It takes no file lock, and a stale layout fails it. |

The READ reply names the last write, so a file without a writer, or with an idle one, costs no further request. A read
through the MDS is repeated if read layouts became stale meanwhile; that rule has no directed test. Linux gets no new
attributes until it returns the layout, so it can see such a write only without an open or a lock.

## The mtime after a revocation

`01452aa` compared a data server's clock with the ctime, with a tolerance of 1 s.

| Writer | Rule |
|---|---|
| Go, FUSE | The commit names its last write by the epoch and the count that each mirror keeps. The inode stores both (16 bytes). Only a higher position moves the mtime. Receipts would not do: they count a whole store, and an object does not keep its number. |
| Linux | It states no count. The MDS converts the write's time to a lower bound by its own clock, which a commit of that write exceeds. |

A data server stamps writes with its start time plus its monotonic clock. The MDS samples that every 10 s and extrapolates
with its own monotonic clock. A step on either side therefore changes no age. Only a step across a data server's restart
can shift a recovered time.

## The time of a revocation

It is now stored by the unfenced server's clock, so the later comparison involves one clock and one run: a handle is valid
for no other. If the MDS has not reached that server in this term, it has no sample, and any difference from the baseline
under the revoked epoch counts as a revoked write. Storing the offset would avoid that wait for the operator, but would
trust the members' wall clocks again.

A clock that stops hid revoked writes for as long, if the mirror also lacked as many of the baseline's. The store now adds the time of
suspensions from `CLOCK_BOOTTIME`, which it reads only after a step of the wall clock. A hypervisor's pause can stop that clock too, so the MDS
samples a server at each admission and adds the time that it has lost. A real suspension was not tried. What remains needs a pause that
the guest cannot see, the revocation during it, and a restart of either server before the fence.

The store's model test failed once because a write time preceded the test's `time.Now` by 8 µs. `time.Now` reads the wall clock before the
monotonic clock, so a preemption at the store's start makes its clock lag for the whole run. Of 3 million new clocks, 57 lagged by more than 8 µs,
the worst by 194 µs. The MDS samples that clock, so the offset cancels. The test now bounds the write time by the store's clock on both sides.
A preemption can also inflate the measured suspension, which the next measurement then reversed. That duration now never decreases.

The simulation's stores now have clocks 5 minutes ahead and behind.

`BenchmarkCommit/batch=16`, alternating at a load average of 60: a commit cost the MDS 22.5, 21.9 and 21.1 µs without
the position, and 21.9, 22.8 and 23.6 µs with it.

## Checker runs

Each had 48 clients for 60 s, on an overloaded machine.

| Commit | Seeds | Result |
|---|---|---|
| `591a1c3` | 10351, 10353 (mounts, under a byte limit) | Passed |
| `591a1c3` | 10350 | **Failed** `availability`. One `namespace` search then timed out. |
| `6778ccc` | 10352 | Passed |
| `6778ccc` | 10356 | **Hung** in a read |
| `8232029` | 10356 to 10358, 10359 (mounts) | Passed |

The hang came from the new size rule. A read-ahead dropped the layout for which its read waited, and nothing asked again.
`TestReadFinishesAfterTruncateOfItsReadAheadRange` hangs without `8232029`. Its first version, with one segment, did not.

In seed 10350 the MDS outlived three data servers by 200 ms in the kill of all servers. The cause is inferred from that: a repair
chose the mirror that then stayed down as its source, and `recordAdoptedWrites` marked the others as unwitnessed. That order blocked
a read in 2 of 2 trials, on `9503875` too. With the MDS killed first, 12 of 12 passed. The mark is unnecessary if the source's last
write equals `Inode.CommittedWrite`.
