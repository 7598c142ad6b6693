# Changes that waited for a log witness blocked reads

**Found by** the independent test of the [log witnesses](change-without-log-witness.md). All cases have two failure domains, of which one is down.
Each script failed 3 of 3 runs for its author, and passed after the fix.

| Script | Cause | Fix |
|---|---|---|
| `mds/held-replies-fill-session`, `mds/held-reply-keeps-dead-lock-holder`, `mds/held-reply-blocks-mount-after-restart` | A change that ran before the MDS noticed the failure was held for the whole outage. It kept its slot and its lease, stopped the grace period, and blocked its client's recovery. | Once the failure is known, the remaining domain suffices for those replies. A held reply no longer renews a lease. |
| `mds/waiting-change-blocks-directory-reads` | The kernel locks a directory while a change of it waits. | A server in maintenance stops being a witness while it is still up, and stores the position of that entry. Changes then continue safely. |
| `linux/creating-open-of-existing-file-waits` | Every `O_CREAT` counted as a change. | Only one that creates or truncates does. |
| `mds/drained-server-blocks-start` | A third domain stayed a witness although it was drained. | It is removed like a dead one. |
| `mds/timed-out-server-blocks-changes` | New servers can join only with the old quorum, and `wait` succeeded meanwhile. | `wait` fails, and `status` names the command. A timeout does not end the wait: that server could still confirm an old image. |

A limit of 32 held replies for each connection and the earlier end of the lease passed the first two scripts, and kept the detection exact.
They could not help the third: a client starts a new session only after the old one's requests are answered, and the only answer that
acknowledges nothing makes it repeat the change.

**Cost.** A change in the second after one of two domains fails was acknowledged with one witness, until [a later fix](undetected-metadata-rollbacks.md).
While one of two domains is in maintenance, an MDS that starts without the other waits for it.

**What remains.** After an unplanned failure, a waiting change still blocks its directory on its host (`mds/unplanned-outage-blocks-directory-reads`).
The alternatives are an error for a restart of a server, or the wrong answer that the witnesses prevent.

The lookups cannot be served meanwhile. The kernel holds the directory's inode lock until the change returns, and `lookup_slow` in `fs/namei.c` takes
that lock before it calls the file system. Only a reply releases it. After `ESTALE` the kernel would repeat the call, and the mount could hold the repetition's
path walk instead. But `retry_estale` allows one repetition, and a FUSE request does not say whether it is that one, so programs could get the error. That was not built.
