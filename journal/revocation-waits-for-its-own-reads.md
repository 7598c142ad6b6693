# A revocation waited for the reads that waited for it

Found by a run of CI, in which `linux/follower-of-large-copy-gets-zeros` hung for nine minutes. The stacks of the mount and of its guard were taken before the script's timeout.

A push had timed out, so the mount asked its guard to revoke the file, and answered no READ of it until that had ended. The guard leaves one sleeping thread for each locked page, and
has 4,096 threads. Those were all asleep, and only the answers could wake them.

A revocation that must wait for a thread now reports at once that it has not dropped the pages. The mount then answers its reads, and the writer goes on waiting for the push itself.
A timeout of the revocation was rejected, because the drop of a large cache can rightly take longer than any fixed one.

`client/many-locked-pages-deadlock-revocation` cuts a mount off from the data servers beside 256 readers. Without the fix, all of them and the writer still waited 120 s after the link had returned.

The cost is that such a writer waits for the mount's reads, instead of 5 s.
