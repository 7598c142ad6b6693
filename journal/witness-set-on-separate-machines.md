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
