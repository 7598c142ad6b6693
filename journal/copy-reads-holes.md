# cp read the holes of sparse files

**Found by.** The independent test of everyday use.

**Symptom.** The copy of a file of 1 TiB with a few bytes of data did not end in 120 s.

**Cause.** `cp` found holes by reading their zeros.

**Fix.** After a chunk that ends in zeros, it seeks the next data, in the cluster and on a local disk. `replicate` still reads holes, because it hashes what it reads.

**Cost.** One seek for each such chunk. Not measured.

**Test.** `operator/copy-reads-holes`.
