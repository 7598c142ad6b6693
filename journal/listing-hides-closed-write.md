# A listing hid a client's own saved write

**Found by** the independent test of the Go client and the FUSE mount.

**Symptom.** One goroutine closes a written file while others open it and list its directory. A read then gives `io.EOF` at offset 0.

**Cause.** A commit that closed every open omitted the GETATTR of the new version. An open in progress kept the file's state alive
with the old change attribute, so a READDIR reply from before the commit lowered the size.

**Fix.** Every commit fetches the version. A listing also fetches the attributes of a file again if its close overtook the reply, as
a lookup does, so that the listed size includes the client's writes.

**Rejected.** Adding 1 to the known change attribute does not cover a change that the client has not seen, such as a rename.

**Cost.** One more operation in the compound of a last close, without another round trip.

**Test.** `client/listing-hides-closed-write` passed 3 runs of 3. It failed 3 of 3 in its finder's runs at 573aadc.
