# A host's own mark let it pass another host's mark

- **Found by** the independent attempt to break the new marks. A second Linux host's `fsync` succeeded, and the first host's late write-back undid it.
- **Cause:** a marked host waited for no mark. Marks for refused flushes made two marks on one file common. In the case without a fault, a host also got a mark
  for a recall from before its last close.
- **Fix:** marked hosts write in the order of their marks, and a host that only holds the intent waits too. Attributes wait for every other host's mark.
  The end of a mark also ends the memory of its interruption.
- **What remains:** the MDS cannot tell the first host's new writes from its write-back, so the second host's write-back can undo those.
- **Cost:** the second host waits for the first one's mark.
- **Tests:** `TestMarkedHostsWriteInTheOrderOfTheirMarks`, and the scripts `linux/own-mark-bypasses-other-mark` and `linux/handover-lets-two-marked-hosts-write`.
