# Opens of a once-renamed file by a valid path give ESTALE

- **State:** this fix was reverted, because it [lost data](final-attempt-exemptions-lose-data.md). Those for [bind mounts](bind-mounted-file-gives-estale.md) and
  [renamed directories](opens-below-renamed-directory-give-estale.md) replace it.
- **Found by** the independent tests of the [check of former names](truncating-open-escapes-name-history.md), of which all cases are regressions.
- **Cause:** Linux makes at most three attempts of an open. The refusals for the file, for its directories and for a truncate are decided separately, so one can meet the final attempt.

| Script in `linux/` | The final attempt | Reverted fix | With it | Without it |
|---|---|---|---|---|
| `bind-mounted-file-gives-estale` | Its truncate is refused, to force a lookup that a bind mount never sends. | A truncate was refused only in a round with a lookup of the file. One refusal counted for the file and its directories. | No failure in 2 runs | 12 of 12 opens failed, in 2 runs |
| `bind-mounted-file-beside-reader-gives-estale` | The same, while a reader looks up the real name | The same | 4 to 7 of 12 | 11 of 12 |
| `concurrent-opens-below-renamed-directory-give-estale` | It follows the directory's refusal, finds a name that another thread has cached, and so opens by filehandle. | After that refusal and a LOOKUP of its name, new OPENs of the file were accepted for 2 s. | No failure in 2 runs | 7 and 3 of 40 |

**Narrower exemptions, not adopted:** end the exemption when the file loses a name after the refusal, and refuse the truncate if the host has resolved a removed name in the round.
In one run each, the independent test saw that pass both lost-data scripts, and the first and third above. But by the source, `O_TRUNC` would still pass for a removal that precedes the refusal, or that the history has forgotten.
