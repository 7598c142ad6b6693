# A growing file outran its repair

**Found by** the independent test of the data server. One block of a file that grew by 30 MiB/s was damaged. After 60 s no byte had been copied, and
the writer was still paused every 1.4 s.

**Cause.** A copy first reads all of a damaged target, in the pauses and under the throttle. It read up to the current length, which grew faster.

**Fix.** It reads up to the length at the start of that scrub. Later blocks were written after the damage was found, and the regular scrub covers them.

**Test.** `ds/growing-file-never-repaired` failed 1 of 1 runs at 573aadc. It passes 1 of 1, and the repair takes 20 s.
