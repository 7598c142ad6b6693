# A repeated commit moved the mtime to the end of an outage

**Found by** the independent check of recorded requests.

**Cause.** After a lost reply, the client takes a new grant only to repeat its commit. The time of the write precedes that grant, so
`ChooseModifyTime` took it for a wrong clock.

**Fix.** A time that equals the present mtime needs no lower bound. That has no cost.

**Tests.** The case "repeated commit" of `TestModifyTimeComesFromTheClientUnlessItsClockIsWrong`. `history/repeated-commit-moves-mtime`
passed 2 runs of 2; it failed 3 of 3 in its finder's runs at 573aadc.
