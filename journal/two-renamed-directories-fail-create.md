# A create below two renamed directories gave ESTALE

- **Found by** the independent test of the clients, with one thread and without a fault. Another host renamed a directory, and over 2 s later one of its subdirectories.
- **Cause:** the first attempt was refused only for the subdirectory, because the host had seen the other rename over 2 s earlier. The repetition's walk replaced that observation with a newer one, so the outer directory refused the final attempt.
- **Fix:** a directory that once needs no refusal for a host needs none until its next rename.
- **Tests:** `TestRepeatedWalkMakesNoRefusalOfAResolvedDirectoryDue`. The finder's script on Linux failed before and passes, in one run each.
