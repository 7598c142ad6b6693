# A failed Linux rename deleted its target

- **Found by** the second independent test of the clients. `mv` over an open file in a quota got `EDQUOT`, and the target was gone after the reader's close.
- **Cause:** Linux first renames an open target to `.nfsXXXX`, and removes that name at the close whether or not the second RENAME has succeeded.
- **Fix:** if that host's next RENAME to the original name fails, the MDS links the file under it again. An MDS restart between the two requests loses that
  knowledge. The `EDQUOT` stays, because the open file still uses its bytes.
- **The same cause** hid the name from other hosts between the two requests. Their lookups and opens of it now wait up to 3 s for the second one.
  A listing or a create can still meet that moment. Making the first request a link was rejected, because Linux also sends it for some unlinks.
- **Tests:** the scripts `linux/failed-linux-rename-deletes-target` and `linux/linux-rename-hides-open-target`.
- **Cost:** other hosts' lookups of that name can wait 3 s.
