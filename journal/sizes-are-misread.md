# Sizes and counts were misread

**Found by.** The second independent test of the operator's tools. That of quotas found the fraction.

**Symptom.** `1,5TiB` meant 15 TiB, `--bytes 0.4` removed a limit, and `--files 0100` meant 64.

**Cause.** The parsers drop commas, round down, and accept octal.

**Fix.** A comma must separate thousands, only a zero may give 0, and the count is decimal.

**Tests.** `operator/size-with-decimal-comma-is-misread` failed in 1 of 1 runs before the fix, and passed 1 of 1 with it.
`TestSizeIsNeverMisread` has the other cases.

`0,500TiB` still passed as 500 TiB. A comma now separates thousands only after one to three digits without a leading zero.
`TestSizeIsNeverMisread` failed on that value before.
