# Exactly-once namespace changes across a restart

## Problem

A session's reply cache is in memory. If the server commits a RENAME and is killed before the reply,
the client sends it again and gets NOENT; a repeated `mkdir` gets EEXIST, and a repeated REMOVE can
delete a file that another host has since created under that name. Tools that write under a
temporary name and rename hit this in every restart under load, and a restart must cause no
application error.

## Options

Only the last one was built, so there are no comparative numbers.

| Option | Why not |
|---|---|
| The client treats EEXIST or NOENT after a retry as success | It is a guess: a `mkdir` used as a lock would succeed for two hosts. It also does nothing for Linux. |
| Persistent sessions (RFC 8881 §2.10.6.5) | Every slot's sequence ID and reply must commit, also for GETATTR and LAYOUTCOMMIT. The reply is complete only after the change has been submitted, so they would not be in one batch. |
| A request ID chosen by the client | A private extension, which Linux does not send. |
| **A small record in the batch of the change** | Chosen: 61 bytes of key and value, and no additional commit. |

## Design

CREATE, LINK, REMOVE, RENAME, SETXATTR and REMOVEXATTR store (session, slot) → (sequence ID,
fingerprint, client and its identity, resulting file) atomically with their change. A client learns of a restart
only by retransmitting on its old session, so the server sees the old slot and sequence ID first.

- If the record matches, the compound runs again with the change replaced by its success. The
  directory's change information is marked as not atomic, so the client drops its cache.
- Otherwise the answer is BADSESSION. It proves that the change was not made, and the client sends
  it on a new session.

That proof also has to hold without a restart, when a client is evicted while its request executes.
A destroyed session therefore stays visible until its last request has ended, and a retry waits on
the slot before it looks for the record.

The fingerprint covers the user ID and the opcodes. It omits the arguments, because a client may
encode a retry afresh.

## Limits

- The compound must have exactly one such change, and otherwise only filehandle operations, LOOKUP,
  LOOKUPP, ACCESS and GETATTR. Those run again. At first they failed if their file had been removed
  since, which reported an error for a change that had succeeded; the independent checker found that.
- Records of a session that has ended are deleted by the second hourly sweep. BADSESSION then proves nothing, so the
  Go client fails a change with `EIO` instead of repeating it an hour after its first attempt. It does so after an
  MDS outage of that length too, which it cannot tell apart. A Linux host's records [stay until it returns](linux-change-runs-twice.md).
- OPEN returns state, so it cannot be answered on a lost session. The first design relied on the
  exclusive verifier. The independent checker showed the gap: if another client removes the file
  before the retry, a lock file is created twice. A creating OPEN now stores a record too. Its
  retransmission turns that into a note by client, path and open-owner, and the OPEN on the new
  session opens that file, or an unlinked replacement. The note lasts two lease periods if Linux can reuse its key, and
  otherwise an hour longer.
  It names the client by owner ID and verifier. With the client key, which an expired lease changes,
  the checker saw a file created twice after a partition.
- SETATTR had no record at first, as if it were idempotent. It is not: a repeated truncate removed
  data that another client had saved in between. It now has one, as does an OPEN that truncates.
- The server does not promise `CREATE_SESSION4_FLAG_PERSIST`. With it, Linux would replace exclusive
  creations by guarded ones.

## The create of a Linux host that is cut off

Linux [no longer gets a note](linux-create-runs-twice.md). This section and the next describe the earlier design.

The note's key omitted the verifier, on the belief that Linux draws a new one for each attempt. That is wrong for 6.1 and 6.12:
`nfs4_do_open` (`fs/nfs/nfs4proc.c:3327` in Debian's 6.12.124) sets it before its retry loop. With the verifier in the key, the note
of an `O_EXCL` create lasts as long as a Go client's. Another process of the same user also no longer gets the file.

A create without `O_EXCL` has no verifier, and `encode_openhdr` (`nfs4xdr.c:1410`) sends the same bytes for a repetition and for a new
call. The calling process repeats it (`nfs4proc.c:955` does not restart the request), so a killed process leaves its note
unused. Two ways to keep that note longer were rejected without being built: for an hour, and until two lease periods after the host's
next session. With either, a job that is started again after the outage would write to the old file, even if that was deleted. A second run
only creates or truncates the file again while the call is still in progress.

## A file that is deleted during its create

The unlinked replacement had a new inode number, although other clients had seen the first.

- After a restart, the file was destroyed between the creator's RECLAIM_COMPLETE and its repeated OPEN. The note now
  keeps it, with its content.
- After a lease expiry, the file is destroyed before any note exists. Keeping every file of a replay record would hold
  the space of a dead client's deleted files for hours, and still not cover a longer partition. The replacement now has
  the old number. Its OPEN lacks `OPEN4_RESULT_PRESERVE_UNLINKED`, and the Go client then fails a readable open's I/O
  with `ESTALE`, as it does for any deleted file after an expiry. Failing the OPEN itself was rejected, because the
  kernel repeats an open after `ESTALE`, which would create the name twice.

That history is linearizable: the create, the other client's calls, and then I/O on a file whose open the expiry had ended. The same
happens if the reply arrives just before the partition. Only Linux reads an empty file where it should get `ESTALE`.
