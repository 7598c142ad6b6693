# A writer that cannot reach a mirror

## Problem

If only one client cannot reach a mirror and no server can replace it, that client can save nothing. Its reservation ended after
20 s, and another client's grant then discarded its writes with `EIO`, although it was connected to the MDS.

## Options

| Option | Verdict |
|---|---|
| Never end the reservation | One broken route blocks every other writer of the file. |
| Store the written ranges at the MDS | It helps only disjoint ranges, adds to each commit, and the writer still saves nothing. |
| An ordinary WRITE to the MDS | The MDS takes its own grant, which counts as another writer's. A delayed request would not be fenced. |
| **A WRITE to the MDS with the layout's stateid** | Chosen. Only this one was built. |

The MDS sends such a write to the mirrors with the epoch of the client's grant, and records the receipts. The client commits it as
usual, so the write-back's rules are unchanged. The simulation does not model the relay.

The client relays after 5 s of failures, one write at a time, and tries the mirrors again after 30 s. It now reaches whatever the MDS
does, so its reservation no longer ends. After 20 s without a commit it gets a grant of 20 s instead, in case recalls cancel a slow write.

## The watchdog

A recall cancels a hung write after at most 1.6 s, which is no error. A tick between two attempts found no pending call and restarted
the count, so a contended writer could fail to report a silent mirror. `TestSilentServerFailsAlthoughEveryWriteIsCanceled` saw no
error in 20 s. A canceled call now counts as pending until the next tick.
