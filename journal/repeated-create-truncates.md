# A repeated create erased another client's saved append

**Found by** the independent check of recorded requests.

**Symptom.** A client opens with `O_CREATE|O_TRUNC`, and an MDS crash loses the reply. Another client opens the new file, appends and
closes. The creator's repeated OPEN then truncates the file. Nobody gets an error.

**Cause.** The client recognized its own creation by the directory's change information, which a resumed create lacks. It also
truncated a file that it had created if the size was no longer 0.

**Fix.** `openCall.isCreator` uses the attributes that the OPEN has set, and a creator never truncates. The open takes effect at
the creation, so any content is newer. This removes a request and has no cost.

**Tests.** `TestInterruptedCreationDoesNotTruncateLaterWrites` fails at 573aadc with and without `O_EXCL`.
`history/repeated-create-erases-saved-append` passed 3 runs of 3.

`TestCreatingOpenSucceedsAfterLeaseLossAndDeletion` failed after the fix, because it used the wrong truncate to make the open send a
second request. A concurrent close now causes that request. Its assertions are unchanged.
