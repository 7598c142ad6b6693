# A read beside `O_TRUNC` on the same host gave zeros

**Found by** the independent test of the [fix for another host's truncate](read-beside-truncate-gives-zeros.md).

**Cause.** The mount lowered its upper bound of the kernel's size before the opener had applied the reply, and so accepted an empty READ.
It did the same for `truncate` by a caller outside its PID namespace, whose progress it cannot read.

**Fix.** Both keep the bound, so the next read lowers or reads back the size, as after another host's truncate. That can cost a child process.

**Test.** `client/read-beside-rewrite-gives-zeros` failed 1 of 1 runs before, and passed 4 of 4 after.
