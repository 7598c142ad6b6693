# The second unlock of a descriptor saved no mapped stores

**Found by** the independent test of the clients: a descriptor held a `flock` lock and an OFD lock. After one was released, releasing the other
saved no mapped stores. The next holder read old bytes, and the late write-back undid its write.

**Cause.** Both kinds have the same owner ID, and the mount removed its record of the owner when either was released.

**Fix.** The record stays until the client reports that the owner holds no byte.

**Test.** `client/second-unlock-skips-mapped-stores` fails without the fix.

**Cost.** None.
