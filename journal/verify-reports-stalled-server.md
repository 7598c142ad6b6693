# verify reported the mirrors of a stalled server

- **Found by** a run of the operator's scripts in which random processes were stopped for up to 3 s. The two scripts that verify 1,000 files failed 4 of 18 runs.
- **Symptom:** directly after a successful `wait`, `verify` reported up to 53 intact mirrors as unavailable. A repetition found no problem.
- **Cause:** the MDS takes a server for offline after 1.1 s without a reply, and then signs no handle. `verify` waited 30 s for a read, but not at all for a handle.
- **Fix:** the MDS marks such a mirror during the first 30 s of the outage, unless the server refuses connections. `verify` asks again while a mirror has that mark.
- **A gap,** found by the independent test of that fix: a new term had no such mark during its first contact with the server. It now has.
- **Rejected:** a second `verify` in the scripts, which would leave the false alarm to the operator's cron job.
- **Cost:** an optional field of the operator API. `verify` takes up to 30 s longer if a host has just become silent, and an audited file gets an entry for each request.
- **Test:** `operator/verify-reports-stalled-server` failed its one run before the fix. With it and with such stops, that script and the two others passed 10 of 10 runs each.
