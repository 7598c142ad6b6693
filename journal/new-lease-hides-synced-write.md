# A new lease hid a synced write

- **Found by** the independent test of the clients.
- **Symptom:** a relayed Linux host lost its lease between its WRITEs beyond a hole and their COMMIT. `fsync` succeeded, but every client read an empty file for 80 s.
- **Cause:** the hidden tail belonged to the former client, so the new one's COMMIT revealed nothing.
- **Fix:** a COMMIT also ends the flushes of clients that no longer exist. If such a host is really gone, its holes are unsaved data, which the expiry would reveal too.
- **Rejected:** revealing at the release of the client, which needs an index of each client's tails.
- **Cost:** none measured.
- **Test:** `linux/new-lease-hides-synced-write`. The finder's version passed once on 4edff959, because the COMMIT preceded the pause. It now holds the WRITE's reply.
