# Fencing and filehandles

## Problem

Clients write to data servers (DS) without the metadata server (MDS) in the path. A DS must refuse a
writer that the MDS has revoked, must not let a delayed write replace a newer one, and must not make
file creation wait for an MDS-to-DS call.

## Signed filehandles instead of synthetic owners

RFC 8435 section 2.2 fences by changing the owner of the data file. That needs the file to exist
before the grant, so every create costs a call and a sync on each mirror, and an AUTH_SYS identity
can be guessed. This option was rejected on paper and not built.

A filehandle here is a 64-byte capability: version, key identifier, access mode, object, epoch, boot,
minimum length, file size, and 16 bytes of HMAC-SHA-256 that also cover the store ID. Signing takes 300 ns and
one allocation (the result). Verifying takes 240 ns and none, which is 3% of one core at 120,000
writes per second, so there is no cache of verified filehandles. The key identifier is one byte derived
from the key. It reserves room for key rotation, which is not implemented.

Every filehandle is valid for one run of one DS. A disk that comes back old or empty therefore serves
nothing until the MDS has examined it and issued new layouts. A wrong signature gives NFS3ERR_STALE,
because that is also what the filehandles of a wiped disk look like. A fenced epoch gives
NFS3ERR_ACCES and never NFS3ERR_PERM, which Linux retries forever.

## Delayed writes with the same filehandle

Epochs order grants. They do not order two writes of one grant, such as a write on an abandoned
connection and a later overwrite on its replacement.

| Option | Verdict |
|---|---|
| Refuse writes from an older connection | Rejected: with `nconnect`, one client writes an object over several live connections. |
| Duplicate cache keyed by XID, filehandle and offset | Rejected: each connection has its own XID sequence, and a false match would acknowledge a write without applying it. |
| Duplicate cache keyed by XID and a hash of all arguments | Chosen. It covers Linux, which keeps the XID when it retransmits. |
| Drop a write whose connection has ended | Chosen too. It covers a client that retries under a new XID. |

The DS may not have read a connection's FIN yet, for example after a pause. So if a newer connection has
written the object, the DS asks the kernel (`POLLRDHUP`) before it applies a write. The checks and the
write run under one lock for each object. In a profile of one DS at 69,000 stable 4 KiB writes per
second, client included, these checks took 6.5% of the CPU time.

Two cases remain that a DS cannot recognize: a duplicate that arrives more than 32,768 writes after its
twin, and a retry under a new XID while the old connection still looks open. A client that does not
keep XIDs must get a new layout, and so a higher epoch, before it retries.

## Terms

Control calls carry the term and the boot. Checking them on arrival is not enough, because a copy of a
deposed MDS can run for seconds. So an admission cancels the copies of its predecessor, and replies only
after they and all running fences have returned. An equal term with another nonce is refused: it comes
from an MDS that was restored from an old disk. Probes read only memory, and an idle DS syncs every
2 to 3 s so that a hung disk still shows in its probe replies. A DS saves no state and does not scrub before
its admission, so that a rolled-back sequence number does not grow in the meantime.

## Checks on the tests

Each of these deliberate faults makes a test in `internal/ds` fail: no sync for a stable write, no
duplicate cache, and an admission that does not wait for the previous one's copies.
