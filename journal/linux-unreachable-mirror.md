# A Linux fsync never left an unreachable mirror

- **Found by** the independent test of the Linux client. With one server dropping the host's packets, an `fsync` had not returned after 431 s.
- **Cause:** a server is avoided after two failures within 60 s, and Linux reports one every 61 s.
- **Fix:** a Linux host's failures count for 5 minutes. Avoiding the server at the first failure was rejected, because one reset would then copy whole files.
- **Test:** the script `linux/writer-hangs-behind-unreachable-mirror`, whose `fsync` now took 123 s.
