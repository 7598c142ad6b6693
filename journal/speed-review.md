# Review of the speed changes

The changes from `8d7caba` to `c0d5b81`, the FUSE adapter and the RPC memory limits were read against the invariants.
Each fault was reproduced before its fix.

| Fault | Cause and fix | Test |
|---|---|---|
| `fstat` and `stat` of `.` were up to 1 s old. | The kernel kept its own attributes. [client-cache.md](client-cache.md) has the fix, its cost and what remains. | `StatWithoutLookupSeesChangeOfAnotherHost` |
| A create after a removal got `EDQUOT`. | Another host's idle open kept the file charged. Opens in a quota are no longer reused. | `RemovalOfClosedFileFreesItsQuotaAtOnce` |
| On Linux 6.1, `fsync` lost a store through a mapping. | An append that ended at the first byte of a page filled that page without a READ, so the byte stayed outdated and its write-back was skipped. The page is now dropped. | `StoreToAppendedFirstByteOfPageIsSaved` |

The last fault does not occur on 6.12 or 7.3, so there its test passes without the fix. The same calls were run in a 6.1
guest, before and after the fix.

No fault was found in the forwarders, the event loops, the cleaner, the commit path or the attached SETATTR. The race
detector reported nothing in the tests of `client`, `rpc`, `proxy`, `multiplex`, `nfsserver`, `metastore` and `ds`, or in
the servers under the checker's random and client faults. Those runs preceded the compression and the last cleaning policy.

## What remains

- Timeouts that end with the lease, with invalidations for open files too, could recover the cost of an exact `fstat`.
- Delaying `EDQUOT` while a removed file has only idle opens would allow reuse in quotas again.
- The forwarder, the benchmark and the checker each recognize a route query by its bytes.
