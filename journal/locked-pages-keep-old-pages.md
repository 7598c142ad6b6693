# Many locked pages kept a silent mount's old ones

Found by the independent test of [the fix of a deadlock](revocation-waits-for-its-own-reads.md), and present before that fix. It is open, and no fix has been attempted.

A mount was paused or cut off while 64 threads each read 1 MiB of uncached pages. Another host overwrote cached parts of that file. After its save, 21 to 44 of 64 transfers gave the old bytes in four runs, and some still did after 29 s.

The kernel's drop stops at each locked page, so the guard leaves a thread there and goes on behind it. It has 4,096 threads for all files, and the pages behind the last one stay until the fault ends.
The MDS waits only for the lease. The search for those pages also took over its 1 s, on a loaded machine.

`client/many-locked-pages-keep-old-pages` is an expected failure. Two ideas: the guard could skip the whole range of a pending READ with one thread, or answer those READs itself with an error.
