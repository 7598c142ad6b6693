# `cp -u` replaced a newer file because of an old marker

**Found by.** The independent test of the operator's tools.

**Symptom.** An overwrite in place failed. The user removed the file, copied it again and edited it. `cp -u` then replaced the edit with the
older source.

**Cause.** The marker file describes a name, so it outlived the partial file.

**Fix.** The marker file is created only if the xattr cannot be set. A complete copy to a local file removes the marker of its name.

**Cost.** One failed `rename` for each local target.

**Tests.** `operator/stale-marker-makes-update-overwrite` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

A marker file that 573aadc left in the cluster still applies to its name until a `cp -u` consumes it. An inode number in the marker was
rejected: ext4 reuses them, and vfat changes them at each mount.
