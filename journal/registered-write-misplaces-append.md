# A registered io_uring write hid an append

**Found by** the independent test of the last corrections. An `RWF_APPEND` overwrote another host's append, as in 573aadc.

**Cause.** `inspectWriteCall` took any ring entry with the request's offset for a possible source, even a completed write to another, registered file.
With two candidates, the descriptor's mode decided. An old entry with a plain descriptor had the same effect.

**Fix.** An entry with one buffer is a candidate only if that buffer can have held the request's data. The offset alone still suffices for a vector, which the program may have reused.
Reads already had to cover their request.

**Cost.** An inspected write, which is rare, reads the buffer of each entry that covers it.

**Tests.** `client/registered-write-misplaces-append` failed 4 of 4 runs before, and passed 3 of 3 after. `TestRingEntryIsMatchedByItsData` has each rule.
