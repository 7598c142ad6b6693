# O_TRUNC through a former name still destroyed the renamed file

- **Found by** the independent test of the clients, in three variants of [the same bug](linux-opens-lost-name.md).
- **Cause:** the MDS accepted an OPEN by filehandle whenever it lacked evidence of a former name.

| Script in `linux/` | What the MDS lacked | Before |
|---|---|---|
| `earlier-restart-lets-open-destroy-renamed-file` | The lookup from before a restart | 5 of 5 files lost |
| `truncating-open-after-restart-destroys-renamed-file` | The rename from before a restart | 2 of 3 |
| `truncating-open-destroys-appended-file` | Which name the one refused call had used | 2 of 4 |

## Fix

An OPEN for writing now needs evidence that the host has no former name: it has resolved that name or fetched its directory's attributes since, or the observations cover the
name's whole lifetime. Until then each one is refused. The first refusal after 60 s, Linux's longest default timeout, is the last.

Each inode counts its removed names durably, so a history that a restart or an eviction has shortened is recognized. That also covers directories. Older inodes count from 0.

A further removal used to discard the record of the refused calls, which were then refused until they failed (`linux/removed-link-fails-concurrent-opens`). It is now kept.

## Cost and limits

- Such an open takes one more round trip, and `/proc` shows the host's earlier descriptors of the file as deleted. That also happens after an MDS restart, for any file that was ever renamed.
- Concurrent opens wait for 2 s of every 4 s, and each open through `/proc` for 2 s.
- **Still open:** Linux fails a call at its third refusal, and a repetition equals a new OPEN. After the refusal of concurrent calls, all OPENs are therefore accepted for 2 s, also one by the former
  name. With `actimeo=1`, that name has expired by then. A truncate by name in that time is refused once, which makes Linux resolve its path.
  `linux/concurrent-opens-let-former-name-pass` failed 3 of 3 runs without that, and passed 3 of 3 with it. A write without `O_TRUNC` still reaches the renamed file
  (`linux/concurrent-opens-let-former-name-write`), despite [further attempts](former-name-write-in-exemption.md).

## Failed attempts

- Accepting only as many OPENs as were refused. New calls used up that count, and 1 and 4 of about 60 opens failed in 2 of 4 runs.
- Refusing hosts that had never seen the name too. After a replacement, a call was refused for the old file and then for the new one, and 1 of 40 opens failed.

**Tests:** each script of the table passed at least 3 of 3 runs, one of them on 6.1, and `linux/removed-link-fails-concurrent-opens` 3 of 3.
`linux/concurrent-opens-of-moved-file-succeed` and `linux/namecache/history_test.go` cover the rules.

## A remaining ESTALE

`linux/removed-link-fails-concurrent-opens` failed in 1 of 18 runs in CI, with 1 of 1,392 opens. The cause is not established. The exemption for a refused call's
repetition ends after 2 s, so a call that repeats late could get its third refusal. The bug is open, and the script is marked as intermittent for exactly one
`ESTALE`. Two failed opens, another error or a wait of 10 s still fail it.
