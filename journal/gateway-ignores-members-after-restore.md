# A gateway ignored member changes after a restore

**Found by.** The independent test of the operator's tools.

**Symptom.** A gateway that ran through a metadata restore served nothing once the last member that it knew had failed.

**Cause.** It accepted only a higher version of the member list, and a restore resets that.

**Fix.** It orders the lists by term, and then by version, at no cost.

**Test.** `operator/gateway-ignores-members-after-restore`.
