# An indirect read gave zeros beyond a truncate

- **Found by** the independent attempt to break [indirect layouts](linux-indirect-layouts.md).
- **Cause:** Linux fetches the new size only when the MDS refuses its request for a layout, and an indirect layout outlives a truncate.
- **Fix:** a short indirect read of a host with an outdated size is refused, and the layout is recalled. That marks the file for 80 s.
- **Failed attempt:** the refusal alone, in 3 of 3 runs. The next LAYOUTGET overtook the return, so it had the layout's stateid and caused no reopen.
- **Test:** `linux/indirect-writer-reads-zeros-beyond-truncate` passed 3 of 3 runs.
- **Cost:** other hosts can wait 80 s for that mark.
