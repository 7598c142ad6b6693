# `fstat` of a removed FIFO gave `ESTALE`

**Found by** the independent test of the clients: after `mkfifo p; exec 3<>p; rm p`, `cat` failed on the descriptor.

**Cause.** The kernel opens a FIFO without a request, so the server deletes it with its name.

**Fix.** As for a removed directory, the mount answers with the last attributes and a link count of 0.

**Test.** `client/removed-fifo-gives-estale` failed 1 of 1 runs before, and passed 1 of 1 after.
