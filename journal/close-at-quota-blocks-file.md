# One Linux writer at a quota blocked its close and other hosts

- **Found by** the independent test of the clients.
- **Symptom:** without `sync`, a host wrote past a quota, and `fsync` failed. Its `close`, and reads on other hosts, then took 35 s.
- **Cause,** as inferred from the effect of the fix: a part of the flush went through the MDS, and the refused writes left holes in its hidden tail.
  The host's next LAYOUTGET waited for the COMMIT of that tail, which Linux sent only with its periodic write-back.
- **Fix:** a file counts as contended for a host whose own uncommitted flush has holes, so the flush continues through the MDS.
- **Cost:** that host writes the file through the MDS for up to 2 minutes. This was not timed.
- **Test:** `linux/close-at-quota-blocks-file` failed 6 of 9 runs before, and passed 11 of 11 with the fix.
  The finder once saw 93 s. With a raised `vm.dirty_expire_centisecs`, the wait was 87 s, which supports the cause.
- **A reverted test change:** on an overloaded machine, a passing run took 17 s of the 20 s limit. A version with that setting and a limit of 60 s
  was judged less strict by the independent test of the fix.
