# A disk cannot rejoin the log witnesses after its sibling has failed

**Found by.** The independent test of the core.

**Symptom.** Two hosts have two disks each. A1 restarts, and A2 fails meanwhile. Changes then wait until A2 returns or is declared dead,
although A1 is back. Release 573aadc did not wait.

**Cause.** A1 stopped being a witness, so A2 alone confirms the metadata of that moment. If changes went on without A2, an MDS disk from
that moment and A2 would serve without them. So once a start no longer needs A1, a change needs A2.

**Fix.** None was kept. The other choice was built: A1 stays a witness unless two of its siblings are up. The script passed 1 of 1 runs. But
after one disk of each host had failed, 4 s apart, a restarted MDS served nothing in 1 of 1 runs, where it now serves. That wait stops reads
too.

**Cost.** None. `status` names the remedy.

**Tests.** `mds/returned-sibling-cannot-rejoin-witnesses` is an expected failure.
