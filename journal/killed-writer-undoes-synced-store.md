# A killed writer undid a later synced store

**Found by** the independent test of the core. A host was killed when its `pwrite` of `job=0777 state=busy` had reached the mirrors, but was not committed. Seconds after the repair, another host's
mapping still had `job=0001 state=idle`. It stored `job=0002 state=idle` and called `msync`, and the file had `job=0772 state=busy`.

**Cause.** Only an operation of a client caused a push. A revocation keeps the uncommitted writes and raises the change attribute, but a mapping sends no request that would show that.
A write-back then [omits the stored bytes that equal the old page](earlier-write-undoes-synced-store.md).

**Fix.** The MDS pushes the whole file to the other mounts once the revocation is durable. Nothing waits for that push, because no call has succeeded.

The other events that raise the change attribute, such as a new source or a completed repair, are not pushed. They also occur on the files of a sole writer, whose direct reads into a mapping a push could lose.

**Test.** `client/killed-writer-undoes-later-synced-store` failed 2 of 2 runs before. The finder's script passes.

**What remains.** A store before that push is still mixed with the write (`client/dying-writer-undoes-later-synced-store`, an expected failure). A dead writer is revoked only when its lease ends or another host needs the file.
The store leaves no trace in the bytes that it does not change, so the write-back could only send the whole page, which undoes saved writes. A push before each write would not help, because the next fill can precede that write too.
Failing such a write-back with `EIO` was not built. By the code, an MDS crash between the revocation and its push leaves the page old too, and so does the loss of the only mirror with that write.

**Cost.** Each revocation makes the other mounts drop their pages of that file.
