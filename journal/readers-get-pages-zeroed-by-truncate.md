# Readers got pages that the kernel had zeroed for another host's truncate (partly open)

**Found by.** Load runs of `client/read-only-mount-keeps-size-after-truncate` after the [first fix](late-reply-zeroes-appended-bytes.md), and by reading Linux.

**Symptom.** Zeros from a size that the file had just after a truncate, to the end of that page. No reply to a READ had any.
A reply with a smaller size makes the kernel zero that range in place, some time after it has set the size.

| Cause | Fix | Test |
|---|---|---|
| Only notifications waited for such a reply. In all three traces, the file had regrown, and the reply to a child of the mount raised the size from 18 or 180,018 bytes. A fill followed, and then the zeroing. | A raise is announced only after the wait. A child gets no larger size than the kernel has or that was announced, and other callers raise it by notification first. A reply below the announced size is voided. | `TestChildKeepsLoweredSizeUntilRaiseIsAnnounced`. Variants of the script with shorter pauses: reads had zeros in 5 of 42 runs before, and in 0 of 56 after. |
| Before Linux 6.18, `filemap_read` holds earlier pages while it sleeps for a fill, and reads the size afterwards. A woken reader that ran only after the next raise copied the zeroed page, although it was dropped. | The first raise after a lowering reply waits until each runnable reader of the file has slept or run on. | `client/woken-reader-returns-zeroed-page`. With only the first fix, 141 of 7,688 reads had zeros on 6.12, and 7 of 6,413 on 6.1. None had any after. |
| `sendfile` sends no GETATTR. It put a cached page into its pipe, and its fill of the next page lowered the size. | That fill first drops the page with the end of the file, [unless it may be dirty](sendfile-beside-read-writer-gives-zeros.md). The call then copies the old bytes, as from a file that is cached whole. | `client/sendfile-after-truncate-gives-zeros` copied 4,087 zeros before. |

**Wrong guesses.** Three tests for the second cause passed on Linux 7.3, which no longer sleeps there. Followers without truncates had no zeros in about 490,000 reads.

**Not chosen.** Direct I/O is selected at the open, so it would miss a reader that precedes the writer, and 6.1 cannot share its mappings.
Lowering to a page boundary zeroes nothing, but gives SIGBUS for existing bytes.

**Cost.** After a truncate, the next raise waits for up to 30 ms of each runnable reader's processor time, however long that takes. Other reads and local
extensions of the file wait with it. With starved readers, the second test ran 13 rounds in 30 s instead of 28 to 35. On overloaded processors, the variants made
about as many reads, and at worst half as many. Each cached read and fill stores its thread ID in a map. The wait at first included [former readers](former-reader-stalls-calls.md).

**What remains.**

- A page that is in a pipe or socket, or that a `read` is copying, is still zeroed if another call lowers the size. A local file system does so only
  for a truncate within that page, but the mount can see a truncate to 0 and an append as one. `client/truncate-zeroes-spliced-page` shows it.
  A drop of the page before each such reply would void that reply, so `fstat` would no longer lower the size. That was not built.
- By reading, a reader that is preempted between taking a padded page and reading the size gets zeros even without a truncate. That window has no sleep.
- The waits need `/proc`. That for a reply whose thread sleeps for a page ends after 2 s.

The first script passed 36 of 36 runs, 12 at a time on 6 shared cores. It stays an intermittent failure, because it can hit these cases. On that machine, it had also passed 10 of 10 before.

**Later.** These scripts pass since [a redesign](pushed-file-versions.md).
