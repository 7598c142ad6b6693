# Metrics of a mount

**Problem.** Only servers exported metrics. A mount that was cut off from the MDS makes its jobs wait without an error, so no alert showed it. Nor did any rule fire for
a process that had stopped answering its scrapes.

**Design** (b24c55cb). `mount --metrics-listen` starts the servers' HTTP endpoint, with the same flag and the same `/readyz`.

| Decision | Reason |
|---|---|
| The metrics are four gauges that a scrape reads from memory, without a request or a lock. | They are needed during an outage, when a request to the MDS would wait. |
| A mount is ready if the MDS has answered it within 15 s. | An idle client renews its lease every 5 s, so that spans three renewals. |
| The endpoint starts before the first connection. | A mount that waits for its cluster at boot reports that it is not ready. |
| `MountDisconnected` also requires an active MDS member. | An outage of the MDS would otherwise raise one alert for each mount. |
| `ProcessDown` and `LowDescriptors` select the jobs whose names start with `mirrorfs`. | `up` and `process_open_fds` exist for every target of the same Prometheus. |

**Limits.** A mount exports no rates or latencies of its calls. This entry was written afterwards, from that commit and its code, which record no alternative and no measurement of the cost.

**Tests.** `TestMountExportsMetrics` scrapes a mount with an unsaved write while the MDS is down. `packaging/prometheus/alerts_test.yml` covers `ProcessDown` and `MountDisconnected`.
