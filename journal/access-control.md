# Export rules, forwarding and limits before authentication

## The client's address behind a follower

A follower relayed TCP bytes to the leader's NFS port, so the leader saw the follower's address. Any export rule would
have given every client the rights of that follower.

| Option | Verdict |
|---|---|
| The follower checks the rules alone | It can refuse, but read-only and root squash apply per request, on the leader. |
| A PROXY-protocol header, trusted from members' addresses | Any user on a member's host could forge it. On a local cluster that is everyone. |
| A header with a MAC on the NFS port | It can be replayed without a challenge, and the NFS port would have to peek at the first bytes. |
| TLS to the operator port, selected by ALPN | Chosen. It needs no new port and no new cryptography, and the NFS port parses nothing new. |

The cost is TLS on forwarded metadata traffic, and the loss of the RPC layer's direct socket writes for those
connections. It has not been measured. File data does not pass there.

An unlisted client gets AUTH_TOOWEAK instead of a closed socket, because clients retry a closed socket forever.

## Who may state a user ID

Any user who could open a socket on an exported host could state any ID, and so could every user of a local cluster's host.

| Option | Verdict |
|---|---|
| Squash unprivileged connections to `nobody` | A user's files would silently get the wrong owner, and a mount with `noresvport` would seem to work. |
| Let a client prove a key | Linux cannot, and whoever reads the key can state any ID again. |
| A privileged port alone, as knfsd's `secure` | It ends `mirrorfs up` without root, and a host has only 359 such ports for thousands of clients of one server. |
| A privileged port, or a local socket of root or the MDS's user | Chosen. Local clusters, benchmarks and QEMU guests need no option and no secret. |

`sock_diag` finds a socket by its addresses in constant time; `/proc/net/tcp` would make a reconnection of all clients
quadratic. One lookup took 19 µs on a loaded machine (`BenchmarkIsPeerPrivileged`), and a connection needs two. The kernel
reports user 0 for a closed socket, and a listener if no connection matches, so the state and the inode are checked too.

The documents recommended `noresvport`, on the belief that 359 ports limit a Linux host to 359 servers. That was wrong:
with `min_resvport` raised to leave 3 ports, Linux 6.12 held 7 connections on them.

### Review of the privileged port

The concern was that Linux reconnects from its old port, which the server may hold in TIME_WAIT. `xs_bind` keeps the port
only if `reuseport` is set, and `nfs4_set_client` sets that only for NFSv4.0. `TestMountReconnectsFromPrivilegedPort` forces
the reuse anyway, with a range of one port. Its servers run in the guest, because QEMU replaces source ports. The stall of
a `mkdir`, on Linux 6.12 and 6.1 under emulation, four runs each:

| Fault | One privileged port | `noresvport` |
|---|---|---|
| Leader killed, mounted through a follower | 0.4 to 1.7 s | 0.6 to 1.9 s |
| Mounted member restarted, its port closed meanwhile | 3.6 to 5.0 s | 3.6 to 4.7 s |

The review found these faults. Each has a test.

| Fault | Fix |
|---|---|
| The Go client set only `SO_REUSEADDR` and Linux sets only `SO_REUSEPORT`, so they could share no port. A few hundred commands in a minute left no port for a socket like Linux's, and the reverse. | It sets both. |
| The dialer tried 64 random ports, so it fell back to an unprivileged one while some were free. | It tries all 359. |
| `client.Dial` retried a refusal until its context ended, and reported only an RPC status. | It fails at once with `ErrNotAdmitted`, which names the remedies. |
| The MDS aborted in the 1 GiB guest, in the allocation that requests huge pages. | It first checks that the kernel grants the mapping. |

## MDS filehandles

The key is in the namespace's superblock. One derived from the cluster key would make every handle stale at a rotation.
The MAC is 88 bits of one AES block, which fills the handle to 20 bytes without XDR padding. A check took
58 ns on a loaded machine and allocates nothing (`BenchmarkDecodeHandle`). A wrong MAC gives
NFS4ERR_STALE, the same as an absent file, so it reveals nothing, and a mount that outlives its cluster sees `ESTALE`.

## Takeover of a client's name

RFC 8881 lets a new verifier replace a client of the same principal, and under AUTH_SYS every Linux host is user 0. The
address is the only other evidence. A plain NFS4ERR_CLID_INUSE would fail the mount of a host that has crashed and returned
with a new address, so the answer is NFS4ERR_DELAY until the holder proves to be alive. The client record has the address,
or a restart would open the names to everyone during grace. The same verifier is accepted from any address.

## Root squash and reclaims

A reclaim checks no permission, because the mode may have changed since the open. That let a squashed client open
root's private files during grace. Checking the caller's permission would break the Go client, which reclaims the opens
of all users in one batch. A squashed reclaim of a root-owned file is therefore refused only if no identity but root's
has the access. The client's principal is the ID before the squash; otherwise a restart with a changed rule would
answer CLID_INUSE to a reclaiming Linux client.

## Limits before authentication

The first design refused connections beyond 512 unauthenticated ones, to bound their 1 MiB buffers. It was dropped on
paper: after a restart, 6,000 real clients are all unauthenticated at once, and they would have passed in twelve waves,
each with a commit. Memory is bounded separately instead: 4096 connections may send small messages, and 128 of them large
ones. A full pool makes newcomers wait and never refuses them; only a holder that is 5 s old is closed. A per-address
share of the pool was rejected, because a benchmark's clients all have one address.

## Key rotation

Three rolling restarts would have been the simplest rotation, but each restart of a data server repairs its open files.
So a key is a reference to an immutable ring of at most two secrets, which SIGHUP replaces. `RootCAs` cannot change under
a `tls.Config` in use, so peers are pinned by public key in `VerifyConnection`. The second secret is marked `next` or
`previous`; without the mark, running `activate` twice would swap back, and `retire` would discard the new secret.

## One process for each disk

Several stores in one process would share a fate, because the index library ends the process on some I/O errors. A
systemd template unit would isolate them, but needs a setting for each instance and does not work without systemd. So
`mirrorfs ds` supervises one child for each disk. Stores are named by path: with an index, removing a disk from the list
would give its name to a neighbor, and the MDS takes a new store under a known name as a replacement.
