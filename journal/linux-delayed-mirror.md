# A delayed mirror left old pages in a Linux reader

- **Found by** the independent test of the Linux client. With one mirror's WRITEs 4 s late, 8 of 24 files had their old content at an open after `fdatasync`.
- **Cause:** the change attribute followed the status of one mirror. A reader cached the other mirror's old bytes under the new value, which then stayed.
- **Fix:** the attribute follows the statuses of all complete mirrors.
- **Cost:** a refresh asks every mirror, in parallel, so a paused one delays it until that server counts as down.
- **Test:** the script `linux/delayed-mirror-leaves-stale-cache`.
  It passed 3 of 3 runs, on 6.12 and 6.1.
