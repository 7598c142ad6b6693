# A store to a mapping undid another host's write to the next page (open)

- **Found by** the independent test of the clients. On Linux 6.12, 7 of 7 locked and synced pages got their old content again.
- **Cause:** `nfs_vm_page_mkwrite` calls `nfs_update_folio(filp, folio, 0, pagelen)`, which makes the whole folio dirty. Readahead builds folios of several pages.
- **Why no server can fix it:** a program that stores the old bytes to the second page on purpose sends the same WRITE. Locks are advisory, so that write must take effect.
- **Test:** `linux/mapped-store-undoes-locked-write` is an expected failure.
