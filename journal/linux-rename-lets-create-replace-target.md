# A Linux rename over an open file was not atomic for creates and listings

- **Found by** the independent test of names across clients. During 60 renames, a listing or the `stat` after it missed the name 46 times.
- **Cause:** Linux moves an open target aside first. Only lookups [waited for the second RENAME](linux-failed-rename.md).
- **Fix:** other hosts' creates, links, removals and renames of that name wait too, and so do listings of its directory. A lock orders the first RENAME with those in progress.
- **Cost:** those calls wait for up to 3 s if no second RENAME comes.
- **Test:** `linux/linux-rename-lets-create-replace-target`.
