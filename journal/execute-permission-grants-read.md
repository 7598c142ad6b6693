# Mode 711 permitted reads

**Found by.** The independent test of the rights.

**Symptom.** Another user's Go client, and a squashed root on FUSE, read a file of mode 711.

**Cause.** The MDS accepted execute permission for every read, as RFC 8881 requires for a client that checks the difference itself. The Go client does not, and
the kernel of a FUSE mount does not know that its root is squashed.

**Fix.** For those clients, execute permission counts only for an open that is marked as an execution. Linux NFS decides by the ACCESS that follows its OPEN.

**Test.** `access/execute-permission-grants-read`, which also runs such a program. A case of `open_test.go` required the read, and now requires the refusal and the execution.

**Cost.** None in speed, format or protocol.
