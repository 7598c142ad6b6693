# Go path calls failed on a name that was being replaced

**Found by** the independent check of recorded requests.

**Symptom.** `Chmod`, `Chtimes`, `Truncate` and `Link` gave `ESTALE` or `ENOENT` while another client replaced the name by renames.

**Cause.** They look the name up and use the handle in a second request. `Readlink`, and every path through a replaced symbolic
link, had the same fault.

**Fix.** `runOnNamedFile` looks the name up again, and repeats the call only if the name has another file. A change that succeeded
before its file was deleted is not repeated. A replaced link is looked up again. Only a call that would have failed costs more.

**Tests.** `TestPathCallsSucceedWhileTheirNamesAreReplaced` fails at 573aadc. `history/replaced-name-gives-estale` passed 3 runs of 3.
