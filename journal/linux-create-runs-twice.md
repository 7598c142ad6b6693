# A Linux create ran twice after two partitions

- **Found by** reading the code, and now reproduced on a kernel. A proxy cuts the host off before the reply to a create without `O_EXCL`, and again
  after the `NFS4ERR_BADSESSION` for its retransmission. The file, which another host had removed meanwhile, was created again.
- **Cause:** the MDS recognized the repeated OPEN by a note that lasted two lease periods. A longer one would also match a new call after a killed one.
- **Wrong guess:** that this made a fix impossible. It holds only once the MDS has refused the retransmission.
- **Fix:** the retransmission succeeds on the lost session, as that of every other change does. Its stateid names nothing, and Linux recovers the open by
  its filehandle, as it would have if the first reply had arrived. Linux hosts get no note, and so no empty, unlinked replacement of a destroyed file either.
  Their I/O on such a file fails.
- **Elsewhere:** the same path serves `O_EXCL` and an OPEN that truncates. The Go client's key is unique for each call, so its note stays.
- **Cost:** none.
- **Tests:** `TestCreateOfLinuxIsAnsweredOnItsLostSession` fails without the fix. It replaces a test that expected `NFS4ERR_BADSESSION`, and keeps both of its cases.
  `linux/create-runs-twice-after-partitions` failed its only run before the fix, and passed 3 of 3 with it, one of them on 6.1.
