# JSON output lost names that are not UTF-8

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** `cat`, `rm`, `quota` and `trash enable` printed no `path_base64`.

**Cause.** Each command built its own result.

**Fix.** They share `jsonPath`. A command with a list of paths prints a second list.

**Tests.** `TestJSONKeepsPathThatIsNotUTF8`.
