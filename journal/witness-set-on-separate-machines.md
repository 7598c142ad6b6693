# The single witness set on separate machines

## Question

On one machine, 93 logs share one disk and 32 cores, and a killed process keeps its page cache. The [single witness set](witness-quorums.md)
has never run on separate machines. With a network and separate disks, does this version keep every byte of the lab's load (1,200 clients,
25,000 open files, 90 data servers, 60,000 writes/s) through a power loss of the leader, the loss of a data server (DS) that is a witness,
and a restart of all members, also after a power loss of all three? What is the longest stall?

6,000 clients already fall behind on one machine, so they are not part of the question.

## Size

A saved write costs about 405 µs of CPU time on one machine, or 24 cores for the load. The virtual machines' network is a software tunnel, with which
a DS used about one core at this load, and the leader 6.2 ([scale-run](scale-run.md)). Servers that share a host also share its tunnel's packets.

| Role | Machines | Cores each | Processes each |
|---|---|---|---|
| MDS members | 3 | 8 | 1 |
| DS hosts, each one failure domain with one disk | 15 | 4 | 6 DS; 5 on the last |
| The DS that is lost, alone so that the fault hits no other | 1 | 2 | 1 |
| Client hosts | 8 | 4 | 150 clients |

That is 27 machines with 118 cores, where the earlier run had 213 with 444. The load runs for 4 minutes, and then for 40 s with the power loss of all members.
The scripts were rehearsed on one machine with 11 DS and 8 clients.

## Result

Commit ece3c1c8 ran twice, and the machines were held for about 9 minutes. [docs/scaling.md](../docs/scaling.md#separate-machines) has the tables.

**The first half of the question is answered: no byte was lost.** Each final check read 27,432 files on every mirror, and 40,912 and 13,428 more were checked before their deletion.
After the first power loss, the new leader replayed 2 log entries from the witnesses. No process panicked, and no intent went unreclaimed in the four failovers whose counters were saved.

**The second half is not.** The busiest files' queues grew from the first second, so the longest stall measures the length of the run, not a failure.

| Run | Failures, by second | Stolen CPU time of the three worst machines |
|---|---|---|
| 60,000/s, 240 s | 60: the leader's power. 131: a witness's power. 191: SIGKILL of all members. | 53, 48 and 43% |
| 30,000/s, 140 s, on 89 DS | 35: the leader's power. 70: the power of a host with 6 DS, one of them a witness. 101: SIGKILL of all members. 121: the power of all members. | 65, 45 and 42% |

- The first run's kills were 0.3 s apart, so one member led briefly before its own. Only the power loss of the second run certainly had all three down at once.
- `bench check-repairs` found no violation of the order in the first run, with a clock tolerance of 50 ms. It takes only one lost DS, so it did not check the second.
- It found **630 files repaired without a cause**, with 111 MiB copied. All their first fences are in second 224, in which the leader logged a DS as unreachable for 0.6 s.
  Other tenants took 43% of that host's CPU time. So a DS that pauses for a second apparently costs a copy of each of its open files.

## Wrong guesses

- **Two thirds of a core suffice for a DS that shares a tunnel.** The DS hosts were 15 to 34% idle inside, but the busiest were 95 to 99% busy as their hypervisor counts. The tunnel's process alone took as much CPU time as two DS.
- **Half the rate has headroom.** The second run was planned as a short test of the power loss, and was extended to measure the stalls at 30,000/s. Its median write still took 112 ms, and the queues still grew.
  Every client writes to every host, so one slow host probably delays some of each client's files. The second release's median was 51 ms at that rate, on 213 other machines.
  The releases did not run on the same machines, so a regression is not excluded. On one machine this version has a lower median than the third release.

The stall at a failure needs machines with dedicated cores.
