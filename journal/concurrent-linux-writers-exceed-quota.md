# Concurrent Linux writers exceeded a quota

- **Found by** `linux/concurrent-writers-exceed-quota` on a loaded machine. Three streams saved 40.9 to 62.4 MB in a quota of 40 MB, in 4 of 4 runs.
- **Wrong guess:** the [exemption of interrupted flushes](synced-writer-exceeds-quota-after-fault.md). Two traced failures had no confirmed mark.
- **Cause:** Linux sends no LAYOUTCOMMIT for the rest of a failed flush. The MDS released the reservation at the LAYOUTRETURN, but charged those bytes only when it recovered the size, at least 200 ms later. The other streams took them meanwhile.
- **Fix:** after a refusal by the quota, the reservation lasts until the size is recovered.
- **Cost:** a writer that needs those bytes waits for that, or up to 2 minutes if the mirrors cannot be compared.
- **Elsewhere:** a revoked writer already kept its reservation. By the source, the window remains if the MDS restarts in it, and for a layout that Linux returns with uncommitted writes but without a refusal.
  Keeping every reservation until the comparison would make writers near a limit wait for each closed file during an outage of a data server.
- **Test:** the script passed 5 of 5 runs with the fix, one on 6.1.

The independent test of this fix reproduced that wait, 120 s in 3 of 3 runs, with a mirror that died just after the refusal. It is less harmful than the excess, so the fix stays.
`linux/refused-flush-blocks-quota-after-server-loss` is the expected failure.
