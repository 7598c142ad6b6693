# `status` omitted a disk after an exchange of mount points

**Found by.** The independent test of the operator's tools, 3 times in about 1,500 exchanges.

**Symptom.** Two disks had each other's mount points after a reboot, and one of them ran but was missing from `status`.

**Cause.** By reading: an admission compared names in an outdated view, and set `IsReplaced` on a store that a concurrent admission had just renamed.

**Fix.** That of the [duplicate name](duplicate-name-hides-online-server.md), after which no store has both a connection and that flag.

**Tests.** `operator/duplicate-name-hides-online-server` covers the flag, but no test forces this race. A host with 8 disks passed 253 such reboots with the fix.
That proves little, because it also passed 132 without it.
