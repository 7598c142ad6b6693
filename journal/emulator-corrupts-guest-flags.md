# A guest panicked with impossible processor flags

**Found by.** The project's CI, once, in `linux/reader-of-growing-file-gets-zeros`.

**Symptom.** The guest panicked in `net_rx_action` with EFLAGS 018c3487.

**Cause.** Bits 23 and 24 are reserved, so the fault is the emulator's. It was not traced further.

**Fix.** A script that fails with such a panic runs once more. Every other failure counts, including any other panic.

**Cost.** None.

**Tests.** `TestOnlyReservedFlagsShowAnEmulatorFault` has the pattern.

## The cause, found later

A kernel test panicked with EFLAGS 71d653e2 and RAX ff25a32071d651e0, two instructions after the CMPXCHG16B of the slab allocator. So the flags
held an operand. A user program shows it without a race: after `popf; jmp; add 0x71c00000; cmpxchg16b; pushf`, the flags are 242 on
the host and 71c00242 under QEMU 7.2.22. Guests now run without the CPU feature `cx16`, so Linux does not use that instruction.
