# A very late duplicate WRITE could overwrite a newer one

- **Found by** reading the code, in the independent test of the Linux client.
- **Cause:** Linux retransmits its WRITEs on a new connection. If a proxy delivered the old connection's bytes after 65,536 further writes, and its end later still,
  the data server had forgotten the retransmission and applied the old data.
- **Fix:** Linux keeps its XID counter when it reconnects. A WRITE is dropped, and its connection closed, if a newer connection from the same address began near its XID.
  That needs a record for each connection instead of each write, and the last 16,384 are kept. The Go client never retransmits.
- **Cost:** two connections from one address can have close XIDs by chance. The older one then reconnects once.
- **Tests:** `TestVeryLateWriteFromAReplacedLinuxConnectionIsDropped`, and `TestLateDuplicateOfAForgottenLinuxWriteOverwritesNothing` on real servers with a scripted client.
  With the rule disabled, both failed their only run: the mirror held the older data again after 66,000 newer writes. It was not reproduced with a kernel.
