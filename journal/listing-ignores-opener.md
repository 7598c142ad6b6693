# A listing used the reader's permission instead of the opener's

**Found by.** The independent test of ordinary use.

**Symptom.** A private directory that root had opened gave `EACCES` after `setuid`.

**Cause.** The mount sent each READDIR as the user of that call.

**Fix.** It sends it as the user that opened the directory.

**Tests.** `user/listing-ignores-opener` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
