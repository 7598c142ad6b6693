# `status` omitted an online data server

**Found by.** The independent test of the operator's tools.

**Symptom.** Two data servers had one name. After an MDS restart, one was missing from `status`, and `ok-to-stop` approved the stop of both mirrors of a file.

**Cause.** An admission set `IsReplaced` on each store of the same name without a connection. A store whose own admission had just cleared the flag
then went online with it. The comparison also used an outdated view, which matters when disks [exchange their mount points](reordered-disks-hide-online-disk.md).

**Fix.** The flag is cleared together with the publication of the connection, and the comparison is repeated under the lock.
Refusing the name was rejected, because replaced and exchanged disks reuse names.

**Cost.** None. Of two stores with one name, an offline one still counts as replaced once the other is admitted, and its files are rebuilt.

**Tests.** `operator/duplicate-name-hides-online-server` fails without the fix and passes with it.
