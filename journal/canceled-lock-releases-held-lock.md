# A canceled lock call made a close release a held lock

**Found by** the independent test of the clients: a `Lock` through a second `File` reached its deadline. Closing that `File` released the lock
that the owner held through the first, without an error.

**Cause.** The undo of a canceled, granted request restored the owner's ranges, but left the owner bound to the second open.

**Fix.** The undo repeats a held lock through the first open, which binds the owner to it again. The CLOSE of the second open waits for that.
If the first open was closed meanwhile, the undo releases the owner's locks.

**Test.** `client/canceled-lock-releases-held-lock` fails without the fix. It closes either `File`, during or after the undo.

**Cost.** One more round trip in such an undo.
