# Two Linux hosts could both win O_EXCL

- **Found by** reading the code, in the independent test of the Linux client.
- **Cause:** the verifier of Linux is its uptime and a process ID. The MDS took an equal one from another host for a retry.
- **Fix:** the stored verifier is combined with a hash of the host's identity, which survives an MDS restart. No cost.
- **Tests:** `TestEqualVerifiersOfTwoLinuxHostsCreateAFileOnce`, and `TestOnlyOneLinuxHostWinsAnExclusiveCreateWithEqualVerifiers` on real servers.
  With the change disabled, the second create succeeded in both, in one run each. Their clients are scripted, because no test can choose a kernel's verifier.
