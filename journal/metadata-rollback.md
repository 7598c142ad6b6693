# Detecting a short rollback of a single MDS member

## Problem

A single member whose disk is rolled back has lost saved changes, and nothing can bring them back. It should refuse to
serve. Only a witness outside that disk can tell. The data servers learned the log position from probes, every 200 ms.

## Options

| Option | Result |
|---|---|
| Clients present the latest position that they were told | Not sound. The MDS answers each client as soon as it has reclaimed, so it would serve others before the witness returns. Waiting for all clients is a global grace period. A Linux client presents nothing, and a command that has exited is not there. The position would also need a MAC, or any client could stop the MDS. |
| Infer it from the stateids, change attributes or slot sequence numbers that clients repeat | The same, and a rename leaves no trace in any of them. |
| Send the position to a data server in parallel with the log's sync | Not sound. A crash before the sync looks like a rollback, and would stop a healthy MDS. |
| Send it after the sync, and delay the replies until a data server has it in memory | Sound while that server survives for a second. Not built: it adds a round trip to each commit, and a paused data server would stall all metadata. Three members cost the same round trip and also keep the data. |
| **Send it after the sync, and delay nothing** | Chosen. Every 10 ms in which the log has grown, one data server gets the position, in rotation. |

The window is now about 10 ms instead of 200 ms, for at most 100 small calls a second. Those figures are the intervals,
not measurements. It is still 200 ms while a call waits for a hung data server, and about a second if the data servers
crash too. No option closes it without a wait in each commit.

## Why no design closes it for free

Take a commit whose reply is sent before any other server has stored anything that depends on it. Delay all other
messages, let the client receive the reply and exit, and restore the member's disk to the moment before the commit. Every
surviving disk and process is now in the state of a second run, in which the member crashed just before the request
arrived. In that run it must serve, so it serves in both. Detection therefore needs a message to another server, and
its answer, between the arrival of each change and its reply; to survive a power loss, that server must also sync.

That is the cost of three members, which [detect every rollback of one disk](member-witnesses.md) and keep the data too.

A single member has [since been made to pay it too](change-without-log-witness.md).
