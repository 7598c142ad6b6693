# A leader with a partly working network kept leading

**Found by** the independent test of the core. Each script failed 1 of 1 runs before, and passed 1 of 1 after.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `mds/leader-without-one-domain-keeps-leading` | No write succeeded, although the followers reached both domains. | The leader [offered its role](isolated-leader-keeps-leading.md) only without most servers. | It also does so while too few domains are up for a write or a change. |
| `mds/leader-with-mtu-mismatch-keeps-leading` | A listing hung behind a port that drops jumbo frames. | Heartbeats are small, so no follower noticed. | Each link between members carries 10 KiB of padding each second, and stalls if that is lost. |

**Cost.** The offers' probes also run during the outage of one of two domains. The padding is 60 KiB/s in all.
A data server behind such a port also answers its probes, but its clients report their timeouts.
