# Data servers with a slow or blocked link

## Problem

A data server on 100 Mbit/s still received 18 of 60 new files, of which 32 MiB took 2.8 s instead of 0.14 s. With 5% packet loss they took 20 to 38 s.
A server that only clients could not reach cost each of them up to 20 s. The health was `Healthy`, because only the disk's sync latency counted.

## Options for a slow link

Only the last was built.

| Option | Assessment |
|---|---|
| Clients report the latency of each mirror | A hot server looks the same as a bad link. Once clients avoid the server the evidence stops, so the verdict must time out and flap. Old and Linux clients would need other code. |
| The round trip of the existing probes | A small message does not show the bandwidth, and a queue from load does raise it. |
| A transfer to the NFS port | It is the clients' path, but a server at its memory limit delays large calls there, so a busy disk would look like a bad link. |
| **A transfer of 1 MiB to the control port, compared with two to other failure domains** | Chosen. It needs no protocol change, and goes on measuring a server that has no clients left. |

The verdict feeds the existing state of a slow disk, so placement, reads and writers needed no change.

The first version counted traffic only from its first check of a run, and so missed a server whose writes had all preceded that check.

## A blocked link

The MDS cannot measure the clients' path, so it counts their existing `NFS4ERR_NXIO` reports by host. A host that was itself cut off
reports several failure domains, and is ignored. Nothing but a new attempt shows a recovery, so the period doubles instead.

Reports from an outage do not count. The first version polled for outages twice a second, and so named a server that had restarted in 300 ms.

## What it misses

- A slow link that the control port does not use, or that is slow only from the server or only for some clients.
- Packet loss on a host that still moves 25 MiB/s in total.
- Other programs' traffic that saturates a link counts as a fault. Avoiding that server is right anyway.

## A late probe ended the sampling

The review of the tests found that on an overloaded machine a slow link went unnamed. An outage clears a link's score, since it may have caused it, and a single late probe counts as an outage.
Only further traffic then started a new sample. A link that had a score now gets one at once (`TestLateProbeDoesNotEndSamplingOfSuspectLink`). Keeping the score was rejected, because a server that
was paused would be called slow after its return. So a verdict still takes seven new samples after each late probe.
