# One bad member in the list failed commands and data servers

**Found by.** The second independent test of the operator's tools.

**Symptom.** A member with an old key failed every operator command. A first member whose name did not resolve kept data
servers from starting.

**Cause.** A certificate error ended the search for a member, and the host `auto` was resolved with the first address only.

**Fix.** Both try the other members. The key error is final only if every member gives it.

**Tests.** Each of `operator/member-with-old-key-fails-commands` and `first-admin-address-prevents-start` failed in 1 of 1
runs before the fix, and passed 1 of 1 with it.

**Cost.** A wrong key is reported only after every member has been tried.
