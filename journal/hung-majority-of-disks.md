# A hung host with most of the disks stayed healthy

- **Found by** the independent check of recorded requests.
- **Symptom:** all syncs hung on a host with two of three data servers. Writers waited, and `status` said Healthy.
- **Cause:** a disk counted as slow or hung only at ten times the median latency, which the hung disks had set.
- **Fix:** the reference is the median of the failure domains if that is lower. If most domains hang, their servers stay up, because
  a stall of shared storage must not cause repairs. `status` then lists each as slow after 5 s.
- **Tests:** `TestHostWithMostDisksDoesNotSetTheReferenceLatency`. `ds/hung-majority-of-disks-is-healthy` failed 1 of 1 runs before, and passed 1 of 1 after.
- **Cost:** while most domains hang, their writers wait.
