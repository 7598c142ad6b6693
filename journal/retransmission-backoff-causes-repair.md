# TCP's backoff outlasted the timeout of a write to an overloaded server

- **Found by** the [measurements with 1,200 streams](overload.md#lost-packets): nine repairs in one of two runs.
- **Cause:** the server's kernel drops packets while it does not read. Before Linux 6.15 the client cannot limit its retransmission
  timeout. Both ends allowed only for the wait of the latest call, but the backoff can have begun several calls earlier.
- **Fix:** at each message from the server, the client reads the timer of a lost packet from `TCP_INFO`, and adds it to its timeouts. The server adds
  all waits for memory since data last arrived. The connections to the MDS are always read, so they have no such backoff.
- **Cost:** a server that dies during a backoff is noticed later by that timer, unless the MDS recalls the layout. A peer that stalls holds its
  call's memory for as long as it had to wait, up to 120 s.
- **Tests:** `TestRetransmissionBackoffCausesNoTimeout` makes the real kernel back off, with a socket filter and without the limit.
  `TestPeerMayPauseForAsLongAsConsecutiveCallsWaited` covers the server. Each failed 1 of 1 runs before. The run with 1,200 streams was not repeated.

Peers that do stall only delay others, within the memory limit: `TestStalledPeersWithoutBuffersOnlyDelayAnotherClient`.
