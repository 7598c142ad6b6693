# The final attempt of a Linux open was refused

- **Found by** a run of CI, in which `linux/concurrent-opens-of-moved-file-succeed` and `linux/close-of-reader-lets-locked-append-overwrite` each got one `ESTALE`.
  Those runs were not traced, and 16 runs on an overloaded machine, 8 of them with random stalls, all passed. The causes come from the code.

Linux makes three attempts of an open. After a refusal it opens by name, unless another call has cached the name again.

| Cause | Fix |
|---|---|
| After a lookup, the next OPEN by filehandle [starts a new round](truncating-open-escapes-name-history.md). If another thread cached the name twice, one call got three refusals, without a stall. | Only the third attempt sends a LOOKUP before its OPEN. After two refusals within 15 s, that LOOKUP is refused, so the call opens by name. |
| The [refusal beside a reader](append-zeroes-other-hosts-record.md#fix) was remembered with the reader's open. A reader that kept reopening the file caused one for each attempt. This was a regression. | It is remembered for the host and the file until an OPEN for writing succeeds, or for 15 s. |
| The 2 s for the repetition of a refused waiter passed in a stall. A call through `/proc` or a bind mount then failed. | For such a call, they count only the time in which the host [shows that it runs](stalled-relayed-host.md#fix), for at most 15 s. |

An [earlier refusal of each LOOKUP](former-name-write-in-exemption.md) failed `stat`. Now a LOOKUP is refused if an OPEN has just cached that name, which costs no call an attempt. Any other is refused at most once in 15 s, and never twice in a row.

| Not built | Reason |
|---|---|
| Accept the OPEN after such a LOOKUP | A `stat` in a changing directory would let a write by the former name pass. |
| Make every OPEN of a round wait | Sequential opens would wait for 2 s, and then start the exemption that lets such a write pass. |
| Discard a reader's pages without a refusal, which would keep its path in `/proc` | By the source, Linux keeps them for any attributes in the reply to an OPEN for writing by filehandle. |

**A regression.** At first, any refusal suspended the one beside a reader. The independent test of this fix opened a file by a former path, which ends with `ENOENT`, and the next append then undid another host's rewrite.
A refusal for a former name now suspends it only in a round with a waiter. `linux/append-after-open-zeroes-saved-record` has that case.

**Another regression.** A stall at first extended the [exemption of all OPENs](former-name-write-in-exemption.md) too, so that test's append reached a file that was rotated during a pause of its host.
That part is undone (`TestStallDoesNotExtendTheExemptionOfCallsByName`), because a call by name has the refused LOOKUP.

**Cost:** within 15 s of two refusals, a lookup can take another round trip, and has the effects of a refused open on `/proc` and on mounts of that file. Each round with a refused waiter that has no name causes about 20 callbacks.
An open beside a reader discards no pages for up to 15 s after a call that was refused for them and never repeated.

**What remains,** by the code: a final attempt can still fail if its LOOKUP directly follows a refused one, or if it overlaps another refusal for the second time in 15 s. So can a call without a name whose first repetition is 2 s late.

**Tests:** `linux/final-attempt-of-open-gives-estale` orders the requests of the first and the third cause, and both of its opens failed before. `TestRepeatedOpenForWritingIsAcceptedBesideANewReader` has the second,
which was not reproduced on Linux. `TestFinalAttemptOfAnOpenIsMadeToOpenByName` and `TestLookupsOfAnUncachedNameAreNotRefusedRepeatedly` cover the rule.
