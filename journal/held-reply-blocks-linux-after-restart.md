# A held reply blocks a Linux host after an MDS restart (open)

- **Found by** the test of the [exact rule for log witnesses](undetected-metadata-rollbacks.md), of which it is a regression.
- **Cause:** a change has run, but cannot be acknowledged while one of two failure domains is down. Its retransmission occupies a slot of the lost session, and Linux
  creates a new session only when all slots are free (`nfs4_reset_session`).
- **Failed attempt:** `NFS4ERR_BADSESSION` for that retransmission. In one run the host then read its file during the outage, but its `mkdir` ran again and gave `EEXIST`.
- **Why recognizing that repetition is no fix:** it has a new session and slot, so only its arguments identify it. Linux sends none if the caller has been killed.
  A delayed repetition of `rename("tmp", "out")` therefore equals the first request of a restarted job that has written a new `tmp`. One must be skipped and the other executed,
  and either mistake can lose a file. The wait gives no wrong answer.
- **Test:** `linux/held-reply-blocks-linux-after-restart` is marked as a known failure.
