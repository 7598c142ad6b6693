# `chmod` and `truncate` rarely gave `ESTALE` for a name that another host removed

**Found by** repeating `TestRacesBetweenHostsGiveOnlyLocalErrors` on a busy machine. It failed 1 run of 30 at 573aadc.

**Cause.** The kernel repeats a call once after `ESTALE`, so the repeated LOOKUP opens the file to keep it. If the name was removed
between the lookup and that open, the mount ignored `ENOENT` and returned a deleted file.

**Fix.** That LOOKUP answers `ENOENT`. It has no cost.

**Test.** The same test passed 60 runs of 60.
