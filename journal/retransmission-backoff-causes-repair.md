# TCP's backoff outlasts the timeout of a write to an overloaded server (open)

- **Found by** the [measurements with 1,200 streams](overload.md#lost-packets): nine repairs in one of two runs.
- **Cause:** the server's kernel drops packets while it does not read. Before Linux 6.15 the client cannot limit its retransmission
  timeout, which can exceed the timeouts of both ends. No data is affected.
- **No fix was built.** The client could read its backoff from `TCP_INFO`. But the server cannot tell that client from a stalled one, and
  would have to hold the call's memory for up to 120 s.
- **Test:** `TestRetransmissionBackoffCausesNoTimeout` is an expected failure. It replays the measured silence of 33 s on a simulated clock.

Peers that do stall only delay others, within the memory limit: `TestStalledPeersWithoutBuffersOnlyDelayAnotherClient`.
