# The permission of a reclaim

**Found by.** The project's own review, and a lead of the independent test of access rules.

**No bug.** A reclaim checks no permission for a file that root does not own. That grants nothing: it needs a signed
filehandle and a host that may state any user but root, so that host can already act as the owner.

**Open.** With root squash, a file that root took over with `chown` and `chmod` while a user had it open cannot be reclaimed.
After an MDS restart its descriptor gives `EACCES`. Opens are not durable, so the MDS cannot tell that reclaim from one by a
host that never had the file open. A fix must store the opens of a file when root takes it over, and was not attempted.

**Tests.** `access/reclaim-fails-after-chown-to-root` is an expected failure. It failed in 1 of 1 runs, and its control
passed.
