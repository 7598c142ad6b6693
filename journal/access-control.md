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
