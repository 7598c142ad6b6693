# Writes through the MDS exposed zeros

- **Found by** the independent attempt to break the handling of contended files. A follower read 6 MiB of zeros while Linux appended 4 MiB at a time.
- **Cause:** each of a flush's concurrent WRITEs raised the size, in any order.
- **Fix:** the MDS answers such a WRITE as unstable, although it is durable, so that a COMMIT tells the end of the flush. Until then, a GETATTR of another
  client gets the size up to the first hole. The write verifier for Linux is now constant, because a restart loses no write, and a new one would make the pages dirty again.
- **Failed attempt:** a WRITE beyond the end waited 250 ms for those before it. Under emulation they came up to 460 ms later, and 3 of 3 runs still read zeros.
- **Cost:** one COMMIT for each flush of several WRITEs to a contended file.
- **Tests:** `TestSizeOmitsHolesOfALinuxFlushThroughTheMDS`, and the script `linux/follower-of-contended-file-gets-zeros`.
