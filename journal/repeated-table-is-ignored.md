# A repeated table of the configuration was ignored

**Found by.** The independent test of the operator's tools.

**Symptom.** Of two `[[ds]]` tables with one disk each, the server used the first.

**Cause.** A list of tables counted as one table, and the second value of a flag as overridden by the command line.

**Fix.** Such a list is refused, with its line and the expected form.

**Test.** `operator/repeated-table-is-ignored`.
