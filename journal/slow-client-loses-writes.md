# A slow client lost its unsaved writes

**Found by** the checker's [seed 83001](promise-check.md#the-projects-checker-and-simulation), at load averages of up to 390.

**Symptom.** A Go client that was not cut off got `ErrDataLost`.

## Cause in that run

The first reading of the logs, that the lease had not expired, was wrong. The client had crashed earlier and had reused its name.

| Time | Event |
|---|---|
| 19:49:25.716 | The client accepts its write. |
| 19:49:30.006 to .350 | Its lease of 4 s expires, with those of eight other live clients. |
| 19:49:30.956 | All three mirrors refuse the write. |
| 19:49:30.917 to 31.010 | It and six of the others learn that their sessions have ended. |

So the MDS executed no request of that client for over 4 s. The logs do not show whether the client's goroutines or those of the MDS were starved.

## Two related bugs (fixed)

Directed tests with late replies lost writes within a valid lease.

- **A late recall or reply counted as a cutoff.** Each message from a Go client now restarts the timeout of its recall, and that of a reservation for which
  it has reported unsaved writes. A client with unsaved writes sends a NULL call every 0.5 s while no reply arrives.
- **A LAYOUTGET over 3 s after a recall ended the layout at once.** That rule is for Linux, but a Go client that asked for more quota before its recall arrived met it too.

The other deadlines were read: grace already grows with each reclaim, and a lease lasts while a request executes.

**Cost.** A client that can send but not receive delays other writers by up to 20 s more. An idle client with unsaved writes sends up to 2 calls a second.
Each received RPC message reads the clock once, which was not measured.

**Tests.** `TestWriterSurvivesLateRecall`, `TestWriterSurvivesLateReplyToLayoutReturn` and `TestWriterThatExtendsLayoutSurvivesLateRecall` each failed 1 of 1 runs before.
The last also failed with only the first fix. All three pass. Seed 83001 passed one run, but a seed does not fix the timing.

## What remains

Neither fix would have saved that run's client. One that is silent is to the MDS the same as a dead one, whose file other writers must get in the end, and after their write
of the same bytes it cannot repeat its own. Heartbeats do not renew the lease, because a client that cannot receive would then keep its locks without end.
Expected failure: `TestUnsavedOverwriteFailsAfterStallLongerThanLease`, for requests and for replies.

The 3 s just after an MDS restart are not extended. The MDS does not know of unsaved writes then, so each busy client would delay others on all its idle files.
