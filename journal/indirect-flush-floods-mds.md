# A scattered indirect flush overloaded the MDS

- **Found by** the independent attempt to break [indirect layouts](linux-indirect-layouts.md). 4,000 separate pages opened 2,111 descriptors on the MDS, and `close` succeeded with all pages dirty.
- **Cause:** each WRITE got a connection of its own, although the MDS runs one write of a file at a time.
- **Fix:** a data server passes four calls of a layout at a time. The others wait for up to 10 s, and are then told to retry.
- **Test:** `linux/scattered-indirect-flush-is-interrupted` passed 2 of 2 runs, with 53 descriptors and a `close` of 15 and 19 s.
- **Cost:** an indirect flush has at most four calls in flight for each data server.
