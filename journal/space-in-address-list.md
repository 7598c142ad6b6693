# A space in a list of addresses disabled the later members

**Found by.** The independent test of the operator's tools.

**Symptom.** With `admin-address = "A, B, C"`, commands failed while A was down, and a data server that started then never joined.

**Cause.** The space became part of the host name, which was first parsed at a failover.

**Fix.** The lists of `--admin-address`, `--mds-address` and `--member` are trimmed. `init --mds` already refuses such a host, and `restore`
fails at once for a server that it cannot reach.

**Cost.** None.

**Tests.** `operator/space-in-address-list-prevents-rejoin` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
