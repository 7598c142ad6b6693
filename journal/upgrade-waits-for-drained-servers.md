# An upgraded MDS waited for servers that had been drained and stopped

- **Found by** the independent test of the operator's tools.
- **Symptom:** three of five data servers had been drained and stopped under 573aadc. After the upgrade, the MDS served no client.
- **Cause:** that release did not record which servers were running, so all of them had to confirm the metadata.
- **Fix:** a server with such a record is a log witness only if it holds a mirror. The others join when they are online.
- **Tests:** `TestOnlyServersWithMirrorsAreLogWitnessesAfterAnUpgrade`. The finder's script, which builds 573aadc, passed 1 of 1 runs after the fix.
