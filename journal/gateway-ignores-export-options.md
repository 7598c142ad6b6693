# A gateway accepted export options and ignored them

**Found by.** The independent test of the rights.

**Symptom.** A client of a gateway with the rule `NETWORK,ro,path=/public` overwrote a file in root's private directory.

**Cause.** A gateway only filters connections, but its flag had the syntax and the help of the MDS's.

**Fix.** It refuses to start with `ro` or `path=`. It forwards the clients of a rule without `no-root-squash` over a second protocol name, for which the leader squashes root.
An older leader refuses that name, so the squash is never dropped. The first fix added no squash, to spare gateways that list only networks; those now need an upgrade step.

**Rejected.** Passing `ro` and `path=` to the leader. It revokes open files when a host's rule narrows, and would not learn of a changed gateway setting. For the same
reason, a gateway's new root squash ends no open file.

**Cost.** One protocol name, and a second connection to the leader for a gateway with both kinds of rule. Not measured.

**Tests.** `access/gateway-ignores-export-options` and `access/gateway-rule-adds-no-root-squash`.

**Cached rights.** The independent test of this fix showed that root on a mount kept its cached listings and idle opens after a gateway had gained root squash. A client whose connection
loses that trust now discards its cache (`access/gateway-squash-leaves-root-cached-rights`). Revoking it would end the locks of a host each time that it changes between unequal gateways.
