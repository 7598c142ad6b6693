# The permission of a reclaim

**Found by.** The project's own review, and a lead of the independent test of access rules.

**No bug.** A reclaim checks no permission for a file that root does not own. That grants nothing: it needs a signed
filehandle and a host that may state any user but root, so that host can already act as the owner.

**Bug.** With root squash, a file that root took over with `chown` and `chmod` while a user had it open could not be reclaimed.
After an MDS restart its descriptor gave `EACCES`. Opens are not durable, so the MDS could not tell that reclaim from one by a
host that never had the file open.

**Fix.** Such a change now stores the access of each host that has the file open, beside its locks (version 2 of that record). During
grace the opens are unknown, so it stores the former access for every host until grace ends. Delaying the change instead would have
let a dead client hold up `chown -R`.

**Tests.** `access/reclaim-fails-after-chown-to-root` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

**Cost.** Such a change stores a record for each host that has the file open, in a new record version.
