# FICLONE failed on a direct host

- **Found by** the independent test of the mounts. `cp --reflink=always` always gave `EXDEV`, on Linux 6.1 and 6.12. No test had called `FICLONE`.
- **Cause:** Linux gets a write layout with its OPEN of the target. The clone recalls it, and Linux forgets a layout that it has not used. That leaves a suspect mark, at which the clone gave up.
  The grant also counts as having uncommitted writes until the close.
- **Fix:** the clone tries once more, which examines the mark. It then asks the mirrors for their length, and drops them if they are empty and no grant has followed.
- **A wrong guess:** the first version only dropped the mirrors, and still failed at the mark.
- **Cost:** a recall and a query of the mirrors for each `cp` of coreutils 9 within the mount, which now makes a clone. Not measured.
- **Test:** `linux/ficlone-gives-exdev`, which also requires that a target keeps the writes that only its mirrors know.
