# A key rotation stopped the dedicated witness

**Found by.** The independent tests of the operator's tools and of the manual's workflows.

**Symptom.** SIGHUP ended `mirrorfs witness` with status 0, so systemd left it down. Separately, `init --state-directory` gave the witness a directory below `/var/lib`, which an ordinary user cannot write.

**Cause.** The command lacked the `PreRun` of the other nodes, and the template had a fixed path.

**Fix.** Both now treat the witness as they do the other nodes, at no cost.

**Tests.** `operator/key-reload-stops-witness`, `operator/init-ignores-state-directory-for-witness`.
