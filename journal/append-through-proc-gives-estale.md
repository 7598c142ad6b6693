# An append through /proc gave ESTALE after an MDS restart

- **Found by** the independent test of the [check of former names](truncating-open-escapes-name-history.md), of which it was a regression.
- **Symptom:** a log and its directory had once been renamed. After an MDS restart, `>>/dev/stdout` failed on a Linux host.
- **Cause:** the file's forgotten removal refused the first two attempts, and the directory's refused the third, which is Linux's last.
- **Fix:** an OPEN that the MDS has [recognized](bind-mounted-file-gives-estale.md) as the final attempt of a call without a name skips the check of its directories.
  Unlike the first version of that rule, this does not use up their refusals, so the next call by name still gets one.
- **Cost:** by the source, a call through another link below a renamed directory is accepted if it overtakes that final attempt. The file's own names already have that race.
- **Tests:** `linux/append-through-proc-after-restart-gives-estale` failed 3 of 3 runs before, and its control passed. With the fix it passed 3 of 3.
