# verify, orphans and backup had no audit entry

**Found by.** Reading the manual, which listed them as limits.

**Cause.** Only the calls that change something were recorded.

**Fix.** The MDS records each call that hands out read handles of an audited file or of orphans, and each backup, before it answers. It cannot see the reads themselves.

**Cost.** One commit for each audited file that `verify` checks. Not measured.

**Test.** `access/audit-omits-reads-by-commands`.
