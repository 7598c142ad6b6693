# The checker's model

## Problem

The checker must judge a record of tens of minutes in bounded memory, with writes whose outcome is
unknown, and without knowledge of the implementation.

## Options

- **One linearizability search over all file data.** Rejected without building it: close-to-open is not
  linearizable. A client rewrites unsaved data, so a reader may see one write, another, and the first again.
- **A regular register for each byte** (chosen). A change lasts from its call to the call that saves it. A
  read may return any change that no visible change follows. That needs no search, and names the wrong byte.
- **Porcupine** for names only, where calls are atomic. Episodes of 120 calls keep the search short.

Episodes share no file, so each record is checked and dropped by itself.

## Wrong guesses

- The first append check trusted the offset that `AppendContext` returns. That offset is provisional. The
  check now parses the final file, which is simpler and also rejects a torn append of a dead client.
- Suspending the load between episodes made all clients wait for the slowest episode. It is now suspended
  between open-to-close steps.
- The first partition dropped held bytes when the client closed the connection, so a client that gave up
  sent no late write. Delivering them, as TCP does, still did not expose the admitted fenced write below.
- Stalls of 40 s in two mutants were blamed on restarts that renew a dead client's grace period. The MDS
  logs showed that grace had ended, and the stalls recurred after a quiet period was added to the faults.

## Mutations

Each mutant of `test/mutation` ran `bench nightly --faults all` with 1 member, 2 mirrors and 60 clients, for
35 to 45 s a run. Runs that an unrelated bug ended are not counted.

| Mutation | Runs that detect it | Check |
|---|---|---|
| Skip the fence | 1 of 1 | `size`, `content` |
| Repair a cleanly reclaimed file | 1 of 1 | `clean_file` |
| Reply before the sync (two entries with one patch) | 1 of 2 | `namespace` |
| Copy under an open intent | 2 of 2 | `liveness` |
| Publish a mirror without comparing it | 3 of 3 | `liveness` |
| Admit a fenced write | 0 of 2 | |
| Grant over an unreclaimed intent | 0 of 2 | |
| Treat a missing reclaim as clean | 0 of 2 | |
| Accept a stale report; drop a stale report; repair before the evidence is synced | 0 of 1 each | |

The causes of the misses were not established. The comparison of digests after each layout return may repair
the divergence before a client reads it. The directed tests in `test/promises` target these mutations.

## Bugs found in the first runs

- A lookup or mkdir returned `ESTALE` when another client removed the entry at the same moment.
- `Unlock` returned `ErrLockLost` after two MDS restarts, to a client that was never cut off.
- An exclusive create ran twice when its reply was lost, another client removed the file, and the MDS restarted.
