# Linux opened a file that a rename had replaced

- **Found by** the independent test of the clients, without a fault. Another host replaced a file by a rename, over 2 s after a Linux host had looked it up. That host had the old file open, or it had another link.
  A new open then read the old content, a synced append vanished, and `O_TRUNC` overwrote the other link.
- **Cause:** a host that has not resolved a name [since its creation](truncating-open-escapes-name-history.md) is not refused. The RENAME recorded the new file's name at its own arrival, which precedes the removal, so that passed for the old name's creation.
- **Fix:** a removal keeps the creation time of its name, and the exemption needs the record of that very creation. That also covers a create that arrives before a removal and runs after it.
- **Cost:** a host that has never seen a replaced name is now refused too, if it opens the old file by another link.
- **Tests:** `linux/late-replacement-lets-open-reach-replaced-file` showed all three symptoms before. `TestOpenOfAFileThatARenameHasReplacedIsRefusedLongAfterItsLookup` has the rule.
