# O_TRUNC through a bind mount gave ESTALE

- **Found by** the independent tests of the [check of former names](truncating-open-escapes-name-history.md), of which it was a regression.
- **Cause:** such a call has no name, so all three attempts are OPENs by filehandle. The MDS accepted the third, but refused its truncate to force a lookup that never came.
- **Failed attempt:** an [exemption for 2 s](refusals-exceed-linux-open-attempts.md) also admitted other calls, which destroyed files.

## Fix

A refused call that has a name continues with an OPEN by name, an OPEN of another file or a failed lookup. The MDS lets one OPEN truncate, and ends the round's exemption, if all this holds:

- It is the host's third consecutive OPEN for writing of that filehandle. No other one and no failed lookup lies between either refusal and the next attempt.
- No other OPEN for writing has waited in the round, and the file has lost no further name.
- The host has resolved no removed name. In the round, it has neither opened the file for writing by name nor failed such an OPEN of any name.

The first version let one refusal count for the file and for its directories. Its independent test moved a file into a renamed directory, whose only refusal
that used up, and the next `O_TRUNC` destroyed an archived file. That part is undone, so a bind mount below a renamed directory can still get `ESTALE` once.
`linux/moved-file-lets-open-follow-renamed-directory` failed 3 of 3 runs with it, and passed 4 of 4 without, one on 6.1.

## Cost and limits

- Each such open waits for 2 s, for up to a minute. Each OPEN for writing and each failed lookup of a Linux host takes the history's mutex once more, which was not timed.
- **Still open:** concurrent calls look like calls by former names, and still get `ESTALE` in that minute. `linux/concurrent-rewrites-of-bind-mount-give-estale` failed 12 of 12 opens in its one run.
- By the source, one case passes wrongly if the MDS has forgotten two removed links, or their directories are gone. Two concurrent calls use the first link,
  and a call by the second is the next request after the refusal of the waiter, 2 s later. No test has shown it.

| Script in `linux/` | Before, in one run | With the fix |
|---|---|---|
| `bind-mounted-file-gives-estale` | 12 of 12 opens failed | 3 of 3 runs passed, one on 6.1 |
| `bind-mounted-file-beside-reader-gives-estale` | 11 of 12 | The same |

Every `truncating-open-*` script, and both that the failed attempt had broken, passed one run. `linux/namecache/repetition_test.go` has the rules.
