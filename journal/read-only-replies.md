# Replies that wait for no commit

## Problem

No reply may reveal metadata that is not durable. Every compound therefore waited for all changes
submitted before its end. On a server with writers, a LOOKUP took as long as a commit, and a create
on a mount has three of them in sequence.

## Options

| Option | Outcome |
|---|---|
| A commit sequence in each cached inode and entry | Rejected on paper. An evicted or absent record has none, and a removal leaves an absent record. |
| Ask the overlay whether a key that was read has a pending write | **Chosen for names and files.** The overlay already holds every pending write by key, removals included. The check follows the read, so it covers whichever cache served the value. |
| Read everything at its last durable version | **Chosen for directories only.** See below. |
| Wait for the one group that holds the write | Not built. Waiting for the newest group costs at most one more sync, and needs only one flag for each request. |

With key checks alone, every lookup in a directory that receives creates would still wait, because
each create writes the directory's inode. A pending change of a directory belongs to a request that has
no reply yet, so a read may precede it. The overlay keeps old versions until they are applied, which
makes `GetDurable` a few lines.

The same is wrong for files. Linux can return from `close` before its LAYOUTCOMMIT is answered, so
the application on another host may expect a size that is only pending. A compound that has met one
pending write reads the latest version of everything afterwards, so that it never shows a new name
together with an older directory.

Operations are opted in by a list. READDIR, OPEN, GETXATTR and the attributes of `statfs` still wait.

## Leadership

With three members a read still needs a round of heartbeats that starts after it arrived. Those
rounds used to be empty commit groups, which finished in order with the others and so waited for
the disk. They now have their own queue.

## Measurements

`go test -run '^$' -bench Latency/lookups-and-create -benchtime 20000x ./test/mdsload`: 16 clients each send
three lookups and a create in sequence. One run of each version on a shared machine:

| Version | Creates/s | MDS CPU for each |
|---|---|---|
| Every reply waits | 4,691 | 510 µs |
| Lookups wait only for what they read | 8,994 | 387 µs |

`TestReplyThatRevealsPendingChangeWaitsForItsSync` blocks the log's sync and checks eight kinds of
reply. `TestDeposedLeaderConfirmsNoRead` covers the leadership round.
