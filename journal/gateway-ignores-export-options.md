# A gateway accepted export options and ignored them

**Found by.** The independent test of the rights.

**Symptom.** A client of a gateway with the rule `NETWORK,ro,path=/public` overwrote a file in root's private directory.

**Cause.** A gateway only filters connections, but its flag had the syntax and the help of the MDS's.

**Fix.** It refuses to start with `ro` or `path=`, and its help and the manual say that the cluster's rules decide the rights.

**Rejected.** Passing the options to the leader. The leader revokes open files when a host's rule narrows, and would not learn of a changed gateway setting.
Squashing root for each rule without `no-root-squash` would also break every gateway that lists only networks, as the manual advises. So such a rule still adds no squash.

**Test.** `access/gateway-ignores-export-options`.
