# Exemptions for a final attempt let O_TRUNC pass by a former name

- **Found by** the independent test of the fix for [false ESTALE errors](refusals-exceed-linux-open-attempts.md), which caused both cases.
- **Symptom:** one process on a Linux host created a name that another host had renamed or removed, and overwrote the file that once had it. No fault was needed.

| Script in `linux/` | Cause |
|---|---|
| `first-create-lets-former-name-truncate` | For 2 s after a directory's refusal and a LOOKUP, every OPEN of the file was accepted, even after a later rename. 8 of 8 files were overwritten. |
| `third-removed-link-truncates-kept-file` | A truncate was accepted in a round without a lookup of the file. Calls through removed links send none either, so the third passed as the final attempt of the second. |

**Fix:** both exemptions are reverted. An OPEN by filehandle does not identify its call or its name, so an exemption for one call also admits others.
Both scripts pass in 3 of 3 runs. `linux/namecache/history_test.go` covers the second rule.

**Cost:** the false `ESTALE` errors are back, as a known issue.

**Elsewhere:** `evaluateOpen` keeps its exemption for the repetitions of refused waiters, whose truncates `refuseTruncate` checks. Writes without
`O_TRUNC` still pass in it (`linux/concurrent-opens-let-former-name-write`).
