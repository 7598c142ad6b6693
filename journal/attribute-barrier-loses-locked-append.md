# A rename or a setxattr let a locked Linux append overwrite a record

- **Found by** an independent test of the Linux client. Two hosts appended under a lock, while another thread renamed the file or set an xattr.
  Without a fault, 20 of 30 logs and 22 of 453 records were affected. Release 573aadc has it too.
- **Cause:** after these calls Linux raises the inode's `attr_gencount`, whatever the reply holds. It then discards the size from the
  append's only GETATTR, which began earlier, and writes at its cached size. We infer this from the related bugs and from the effect of the fix; it was not traced.
- **Fix:** a lone GETATTR for the size gets `NFS4ERR_DELAY` if it overlaps the same host's RENAME, REMOVE, SETXATTR or REMOVEXATTR of the file, or arrives within 50 ms
  of that reply. Linux retries it as a new request. Further such operations wait for that retry, for up to 1 s, and for 50 ms after a successful GETATTR.
  This applies while the host has the file open ([at first](rename-hides-size-from-locked-reader.md) only for writing) and holds a lock on any file.
- **Left:** the MDS cannot see when a process handles a reply. One that is not scheduled for over 50 ms after it can still meet the race.
  At load averages around 100, `linux/close-of-replaced-link-lets-locked-append-overwrite` lost 1 of 30 records in one of three runs. `linux/rename-hides-size-from-locked-reader` got
  2 and 7 old sizes of 150, passed three runs, and gave no result in one of 20 scripts on 8 busy cores, probably from its timeout. That cause is inferred.
  Both are intermittent failures for up to 2 and 15, against 5 and 50 without the fixes, so the first would miss the loss of its fix in an estimated 8% of runs.
  The scripts for a rename, a replaced link, an unlink and `setxattr` have not failed, but have the same race, and are marked for up to 2.
- **Attempt at that remainder:** a margin of 250 ms passed 3 of 3 runs, but so did 50 ms beside it. It cut the `setxattr` calls beside a `stat` loop from 167 to 51,
  and no margin ends the race, so it was not adopted. The margin also starts just before the reply is sent, which was left unchanged.
- **Failed attempt:** the finder returned [no attributes](partial-attributes-lose-locked-append.md) after SETXATTR, and still lost 19 of 461 records.
- **Elsewhere:** the finder's runs with `link`, `chmod`, `access` and a write to a header, which sends LAYOUTCOMMIT, lost nothing on 6.1 and 6.12, so these are unchanged.
  The unlink of another hard link lost records too. The first version of `linux/unlink-lets-locked-append-overwrite` could not fail, because a `stat` refreshed the size. Its replacement is from the independent test, where it lost 24 of 30 records before the fix covered REMOVE, and none after.
  A WRITE through the MDS [loses records too](header-write-loses-locked-append.md).
- **Tests:** `TestAttributeBarrierRefusesOnlyOverlappingGetAttr`, `linux/rename-lets-locked-append-overwrite` and `linux/setxattr-lets-locked-append-overwrite`.
  Each script failed its one run before the fix. With it each passed 4 of 4, two on each kernel; the earliest runs counted the 50 ms from the execution instead of the reply. A variant with `removexattr` passed its one run.
- **Cost:** a refused `stat` or append takes 100 ms longer. Beside about 30 `setxattr` calls a second on each host, the locked appends in 20 s fell from 453 to about 110.

**Regression.** In the independent test of this fix, a `stat` beside other threads and a loop of `setxattr` took up to 26 s. Another thread's GETATTR ended the wait for the
retry, and Linux kept doubling its backoff. An operation now waits at least 250 ms after a refusal. `linux/setxattr-starves-stat` failed 2 of 2 runs before, and passed 3 of 3.
Before that change, with a lock held, a temporary file took 170 ms instead of 35, and a `rename` with an `fstat` 145 instead of 40.

**Starvation on a slow disk.** A run of CI still had a `stat` of 43 s. A slow `setxattr` refuses a GETATTR several times, until Linux's backoff outlasts the wait for the retry. With each sync of the MDS delayed by 250 ms,
the longest `stat` took 17.4 and 1.5 s in two runs. The MDS now holds a refusal for 100 ms, and answers `NFS4ERR_RETRY_UNCACHED_REP`, which Linux repeats without a backoff. That gave 4.4 and 2.3 s, where each `setxattr` took about 0.8 s.
Pauses of the guest reproduced nothing. `TestGetAttrBesideABarrierOperationIsRepeatedWithoutBackoff` has the status. The script no longer counts the time in which a `statvfs` stalls too.
