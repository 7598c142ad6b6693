# An early end of maintenance blocked the next start

**Found by.** The independent test of the last corrections.

**Symptom.** The MDS served nothing although only one data server was down. Release 573aadc served.

**Cause.** The activated server keeps `roleLeaving` without a quorum, and `hasConfirmationQuorum` did not count it toward the two pairs of
servers.

**Fix.** It now does. That only lets a start miss one optional server M while every leaving one has confirmed. M cannot have taken a later
change alone. While a server is leaving or a witness, every quorum has such a server. If all become optional again, the same two pairs make
a quorum two servers. And M becomes a witness only by a later entry, after which it shares its quorums with another domain, or which another
server has stored. A start still waits for the activated server itself, which may have become a quorum alone.

**Cost.** None.

**Tests.** `mds/early-end-of-maintenance-blocks-start` failed 4 of 4 runs before, and passed 2 of 2 after.
`TestOnlyEnoughLogWitnessesConfirmMetadata` has the states that must still wait.
