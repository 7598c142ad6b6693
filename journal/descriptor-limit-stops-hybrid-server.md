# An idle hybrid server exited without free descriptors

**Found by** the independent review of the data servers, with a limit that was lowered while the server ran. The limits on connections normally leave a fifth of the descriptors free.

**Cause.** The measurement of the fast device lists a directory every 200 ms, and the latency probe opens a file each second. Any error of either stopped the store.

**Fix.** Both are skipped after `EMFILE` or `ENFILE`. **Cost:** none.

A store of either kind still stops if it cannot open a file for new data or a checkpoint. It then recovers as after a crash.

**Test.** `TestIdleHybridStoreSurvivesLackOfDescriptors`. The script of the independent test failed before and passed after. It is not in the suite, because a destaging can fall into its window.
