# A Linux host wrote into a file that was restored and removed again

- **Found by** the independent test of the clients, once. A Linux host removed a file that it kept open, the trash restored it, and another host removed it. The first host's next save under that name succeeded, but made no file.
- **Cause:** the host that removes a file's last name is exempt from the [check of former names](linux-opens-lost-name.md), because only `/proc` can then lead it there. That lasted until its last close.
- **Fix:** the exemption holds only for the inode's `NameRemovalCount` at that removal, which each later removal or replacement raises. It has no other user.
- **Cost:** one more read of the inode in each REMOVE of a last name, which was not timed.
- **Test:** `linux/open-reaches-file-removed-after-restore` failed its one run before, and passed 3 of 3, one on 6.1.
