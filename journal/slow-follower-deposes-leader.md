# Followers that were short of CPU deposed a running leader

- **Found by** one failure of `TestMountReconnectsFromPrivilegedPort` under heavy load, with a series of elections.
- **Cause:** inferred from the code. A follower gave the TCP handshake with the leader's host 100 ms of its own time. A starved process
  sees that timeout expire before it has even connected.
- **Fix:** the host is silent only if this host's kernel reports the handshake as incomplete at ten checks, 10 ms apart. A delay of the
  process only makes the checks rarer.
- **Cost:** none. A leader that is itself starved for 600 ms still loses its term.
- **Tests:** `TestSlowFollowerDoesNotTakeTheHostOfASlowLeaderForSilent` failed 3 of 3 runs with the timeout, and passed 5 of 5 without.
  `TestHostThatDropsTheHandshakeIsSilent` covers the detection.
