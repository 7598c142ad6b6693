# An indirect layout named the mirror that the host could not reach

**Found by.** The project's CI, after the [fix for a connecting flush](linux-fallback-hang.md).

**Symptom.** `linux/writer-hangs-behind-unreachable-mirror` failed in 5 of 18 runs: its `fsync` had not returned after 210 s.

**Cause.** A kernel trace showed a layout with only the unreachable server, granted again every 61 s. An indirect layout took the first
mirror that had not failed twice, and never changed its server.

**Fix.** It prefers a mirror without any failure of that host. It is recalled if the host avoids its only server, and another mirror can
serve.

**Cost.** That recall marks the file, as any other does.

**Tests.** The script then passed 14 of 14 runs, with 87 to 123 s for the `fsync`. No test isolates the recall.
