# A mirror that is also the forwarder

In checker seed 11416, a client was silently cut off from one data server and got `ErrAppendInterrupted` 2.42 s later.
That server was its preferred forwarder: it was the first address that the client dialed after the restart 4 s earlier.
The logs record neither routes nor recalls, so the rest is inferred. The write hung, so no MDS call was pending. Only the
next route query or lease renewal, up to 2 s later, could reveal the silent connection, and the move takes 0.4 s more.
The checker's recall timeout of 2 s expired first, and an unanswered recall reserves no grant. The default of 5 s would have sufficed.

[An earlier entry](write-back.md) called a heartbeat redundant, which is wrong for a recall timeout below 2.5 s. A client with
unsaved writes and another endpoint now sends a NULL call after 0.5 s without a reply, and detects the silence within 1 s.
The write path is unchanged, and a client that gets replies more often, or has a call pending, sends no additional call.

With such a short timeout, a client can still miss a recall if it holds a layout without unsaved writes at the cutoff, and writes in
the last 0.5 s before the revocation. A heartbeat for every held layout would prevent that, at 2 calls a second from each idle writer.
The MDS [now gives such a client 3 s](short-cutoff-discards-writes.md) instead.
