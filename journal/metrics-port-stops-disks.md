# The manual's metrics port stopped disks

**Found by.** The second independent test of the operator's tools.

**Symptom.** With port 7410, 5 of 12 disks stayed stopped.

**Cause.** Each disk adds its index to the control port 7403 and to the metrics port, and nothing checked the ranges.

**Fix.** A data server refuses overlapping ranges, and the manual uses port 7510.

**Tests.** `operator/metrics-port-stops-disks` failed in 1 of 1 runs before the fix, and passed 1 of 1 with it.

**Cost.** A configuration with overlapping ports no longer starts. The changelog has the upgrade step.
