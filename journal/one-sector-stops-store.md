# One bad sector or bit took a whole store offline

- **Found by** the independent test of the data server.
- **Symptom:** after a crash, a data server exited at every start, for a bad sector in its log tail or a flipped bit in a frame
  header.
- **Cause:** the scan of the log returned any read error, a missing durable frame was a fatal error, and the superblock had one
  copy.
- **Fix:** after a read error the scan waits 1 s and reads block by block, and the usual rules for damage apply to those that
  fail. If none can be read, the start still fails. A missing frame ends the log, and the store reports itself as an old disk, so
  the MDS accepts each mirror whose digest matches and repairs the others. Each start writes `superblock-copy`.
- **Cost:** the changes after a damaged header are discarded on that server, and repaired from the other mirrors. Two more syncs
  at a start.
- **Tests:** `TestBadSectorInLogTailCostsOneBlock`, `TestDamagedSuperblockIsReplacedFromItsCopy`, and
  `TestRecoveryTellsTornTailFromDamage`, which expected the refusal and now expects the exact prefix and the old disk. The script
  `ds/bad-sector-prevents-start` failed 1 of 1 runs before, and passed 1 of 1 after. So did `ds/log-header-bit-flip`.

A review of that fix noticed that a missing superblock still stopped the store. The copy now replaces it too: `TestMissingSuperblockIsReplacedFromItsCopy`.
`TestMissingFileIsRefused` therefore removes both.
