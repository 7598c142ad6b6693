# A read left a file with too few mirrors

**Found by** the independent test of the operator's tools. A file without data and with a mirror count of 3 was read while one of three
servers was down. It kept two mirrors, `status` said Healthy, and `verify` failed.

**Cause.** A read layout places mirrors too, but only a write grant recorded the missing one as evidence.

**Fix.** Both grants call `checkMirrorCount`. A first version checked in `ObserveServers`. That made the first writer of such a file wait for a
round of fences, and failed `TestFilePlacedForReaderGetsItsFullMirrorCount`.

**Tests.** `operator/read-places-too-few-mirrors` failed 1 of 1 runs at 573aadc, and passes 1 of 1.
`TestReadOfFileWithTooFewMirrorsStartsRepair` has the case without processes.
