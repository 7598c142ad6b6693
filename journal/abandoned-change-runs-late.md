# A dead job's truncate cut its retry's output

**Found by** the independent test of the Go client and the FUSE mount.

**Symptom.** A job calls `ftruncate` while its host is cut off, and is killed. Its retry on another host saves the output. When
the first host returns, the truncate runs. Unlink and rename behaved alike.

**Cause.** Three paths delivered the abandoned change:

1. The session retransmitted it on each new connection, to learn the state of its slot.
2. A SETATTR that shares a compound with a layout return was sent under the client's lifetime, not its caller's.
3. The kernel retransmits the bytes of a closed socket, even after its process has died.

**Fix.** `nfs4client/abandon.go` closes the connection of an abandoned change before the call returns, unless a NULL call shows
within 500 ms that the change has arrived. Every MDS connection has `SO_LINGER` 0. It then sends a lone SEQUENCE with the change's slot and sequence ID. If the server executes that, it refuses
the change for good. Otherwise it answers `SEQ_FALSE_RETRY` or `BADSESSION`, and a retransmission can only fetch the reply, which
an OPEN needs for its cleanup. The protocol is unchanged.

**Failed attempt.** The first version always closed the connection. The second independent check of recorded requests found that frequent
timeouts of `mkdir` then kept recalls from arriving, and 11 to 14 of 40 connected writers got `ErrDataLost`
(`history/canceled-changes-lose-recalls`).

**Rejected.** A mount could keep the killed process until the change is settled. That is exact, but a fatal signal must end a wait.

**What remains.** A change that has left the host can be held by the network or by a forwarder. It is refused once the client has
reached the MDS by any route. A forwarder that is cut off together with its client drops it after `forwardTimeout`, 5 s.
Such a change [now expires](paused-gateway-delivers-change.md).

**Cost.** A canceled change returns one round trip later, or 500 ms later in an outage.

**Tests.** All four cases of `TestAbandonedChangeIsNotSentAgain` fail at 573aadc. `client/killed-truncate-destroys-retry` passed 3 runs of 3.
