# A new disk cannot join the log witnesses while one of three domains is down (open)

**Found by.** The independent test of the operator's tools.

**Symptom.** A is stopped in maintenance, and the disk of B is replaced. Changes wait, although B and C are online.

**Cause.** The witnesses are then A and C. The new disk joins only after both have its entry.

**Fix.** None was built. Take the MDS's disk and the former disk of B from the moment at which A stopped. With A, they are the state after a crash of all
nodes with C down, which must serve. A change that only C and the new disk had witnessed would then be missing without an error.
Making A optional would not help: the former disk of B would then confirm that metadata alone. So the operator must accept that risk by declaring A dead.

**Cost.** None. `status` names the remedy.

**Tests.** `mds/replaced-disk-blocks-changes-in-three-domains` is an expected failure.
