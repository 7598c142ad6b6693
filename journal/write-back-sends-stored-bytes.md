# A write-back undid other hosts' saved writes

**Found by** the independent test of the FUSE mount. Two hosts each locked their own record of one page, stored to it, and called `msync`. One record reverted, without any fault.
The same happened without locks, and to another host's `pwrite`.

**Cause.** The kernel writes a dirty page back whole, and the mount passed it on. A push even forces that write-back, because it drops the page.

**Fix.** While a file is open with `O_RDWR`, each fill keeps a baseline: a digest, a copy, and the change attribute. If no other client has changed the file since, the
page is written whole, which the client checks under its write grant. Otherwise only the bytes that differ from the copy are written. If those are several ranges, the mount reads the
pages, merges, and writes once. It defers a recall of its grant for that, by at most 1 s.

| Option | Result |
|---|---|
| Leave out the ranges that pushes have named | Not built. A push only encloses the changes, and a write-back can precede it. |
| Always write the differing ranges | Not built. An array of small integers has 1,024 in each page. |
| Write up to 16 ranges separately | In 7 of 60 test cases of the recorded requests, a concurrent reader got a word with only some of its new bytes. |
| A copy of every page | Not built. The kernel does not report evictions, so reading 20 GB through `O_RDWR` would take 20 GB. |
| Drop the page when its copy is evicted | Not built. That loses a direct read into a large mapping. |
| Bounded copies, and digests beyond them (chosen) | Without a copy, the file's page serves if it has the digest. If another host has changed that very page, the save fails with `EIO`. |

The independent test of this fix found two things:

- The host's own truncate or write changed a page whose copy was evicted, so that the digest failed without another host (`client/large-mapping-loses-stores-on-one-host`).
  The mount now reads such a page first, and each file can keep 256 KiB of copies.
- A store of the value that the page already has is invisible. So those bytes keep another host's earlier write that was unsaved, and so not pushed, at the time of the store
  ([fixed later](earlier-write-undoes-synced-store.md)). The mount gets the same page if the program has stored only the other bytes, and must then keep that write.

**Tests.** `client/record-lock-mapping-undoes-saved-write`, `client/mapped-page-undoes-saved-store` and `client/interleaved-stores-undo-each-other`, which lost all
of its 6,000 elements before. `TestEvictedCopyIsReplacedOnlyByUnchangedPage` covers the eviction.

**Cost.** Up to 512 MiB for copies in each mount, and one copy for each filled page that is not zeros. The first open with `O_RDWR` drops the pages that have no baseline.
The speed was not measured. No format or protocol changes.
