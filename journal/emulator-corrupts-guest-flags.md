# A guest panicked with impossible processor flags

**Found by.** The project's CI, once, in `linux/reader-of-growing-file-gets-zeros`.

**Symptom.** The guest panicked in `net_rx_action` with EFLAGS 018c3487.

**Cause.** Bits 23 and 24 are reserved, so the fault is the emulator's. It was not traced further.

**Fix.** A script that fails with such a panic runs once more. Every other failure counts, including any other panic.

**Cost.** None.

**Tests.** `TestOnlyReservedFlagsShowAnEmulatorFault` has the pattern.
