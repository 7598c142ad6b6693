# Opens of a once-renamed file by a valid path gave ESTALE

- **Found by** the independent test of the [check of former names](truncating-open-escapes-name-history.md), of which both cases were regressions.
- **Cause:** Linux makes at most three attempts of an open. The refusals for the file, for its directories and for a truncate were decided separately, so one could meet the final attempt.

| Script in `linux/` | The final attempt | Fix | Before | After |
|---|---|---|---|---|
| `bind-mounted-file-gives-estale` | Its truncate was refused, to force a lookup that a bind mount never sends. | A truncate is refused only in a round with a lookup of the file. One refusal counts for the file and its directories. | 12 of 12 opens failed | None in 2 runs, one on 6.1 |
| `concurrent-opens-below-renamed-directory-give-estale` | It followed the directory's refusal, found a name that another thread had cached, and so opened by filehandle. | After that refusal and a LOOKUP of its name, new OPENs of the file are accepted until 2 s have passed. | 7 of 40 | None in 2 runs, one on 6.1 |

**Cost:** an open by a former name also passes in those 2 s, even with `O_TRUNC`. They occur once for each host and rename of a directory, and once more after an MDS restart.

`linux/removed-link-fails-concurrent-opens` also failed 1 of 200 opens in a CI run, in which the longest took two rounds. By the source, an OPEN that arrived between a round's
deadline and the next poll of its waiters started a new round, which refused their repetitions. It now waits for their verdict. That failure was not traced.

**What remains, by the source:** an open through a bind mount can still fail if the host looks up the file's real name during its 2 s wait. No script shows that.

`name_history_test.go` has a test for each rule.
