# A paused gateway delivered a dead job's truncate

- **Found by** the independent test of the core.
- **Symptom:** a job was killed in `ftruncate` while its gateway was paused. Its retry saved the output, and the resumed gateway's request then cut it.
- **Cause:** closing the connection [discards only what has not left the host](abandoned-change-runs-late.md), and the client had no other route to withdraw the change.
- **Fix:** each change of names or attributes states an expiry in its tag, 500 ms after it is sent. It counts from the previous reply on its slot, which the
  server sent before the client received it, so no common clock is needed. The server answers a later arrival with `NFS4ERR_DELAY`, and only a caller that still
  waits repeats it. An abandoned call returns once its change has arrived or expired. That covers every forwarder and the network.
- **Rejected:** a forwarder could look for its client's reset before it relays. It can be paused just after that.
- **First version:** each slot kept its own round trip, which reads then reset. The independent test of this fix suspected starvation on a link of 600 ms.
  Four runs showed none, but every `mkdir` was refused once and took 3.0 s. The round trip is now kept for each user, and they take 2.4 s.
- **Cost:** a change that takes over 500 ms to arrive is repeated, with twice that round trip added to its expiry, up to 30 s. If the repetition is
  abandoned in an outage, its call returns only then. Linux and older clients state no expiry.
- **Test:** `client/paused-gateway-delivers-killed-truncate` failed 1 of 1 runs before, and passed 3 of 3 after.
