# A host from a snapshot confirmed its own disk

- **Found by** the independent test of the [new sequence witnesses](unconfirmed-intact-disks.md), which caused it.
- **Symptom:** a host with two of three data servers returned from a snapshot before the other host. A write that Linux had synced was lost on both mirrors.
- **Cause:** one disk of that host was a sequence witness of the other, and all witnesses but one confirm a disk.
- **Fix:** no witness is in the server's own failure domain. A third witness needs a third other domain, so that with three hosts one may still stay down.
  The log witnesses already count domains.
- **Cost:** a Linux flush needs the MDS if only one data server is outside a mirror's domain. With two or three domains it needs the MDS while a witness is down.
- **Test:** `linux/old-host-confirms-its-own-disk` failed 1 of 1 runs before, and passed 3 of 3 after. The finder's version required the flush to
  finish without the MDS. This one resumes the MDS if the flush waits, and checks the same reads.
