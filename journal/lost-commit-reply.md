# A layout commit whose reply is lost

## Problem

The Go client sends LAYOUTCOMMIT, LAYOUTRETURN and CLOSE in one compound. The MDS makes them durable, grants the file to
a second client, and restarts before the first has its reply. The repeated commit is refused, because the intent has
ended. The client then wrote its data again under a new layout, over what the second client had saved.

## Options

| Option | Why not |
|---|---|
| Return the layout after the commit's reply | One more round trip for each file |
| A replay record, as for a rename | One more key in each commit. A compound holds the commits of many files, each in its own batch. |
| The MDS accepts a commit for a returned layout | It cannot tell a returned layout from a revoked one without a history for each file. |
| **Repeat the commit, but not the data** | Chosen. It costs nothing without a failure. |

## Design

A refusal after an unanswered commit has two causes. Either that commit ran, or the intent was revoked before it. The
client need not know which. Every mirror acknowledged the writes as stable, so they preceded the fence and are in every
possible source. The MDS recovers the size from the mirrors before it grants the next layout.

The client therefore gets a new layout, and commits the writes under it without data and without an offset. That sets
the mtime and clears the set-ID bits. An offset would extend a file that the second client has truncated.

Writes in a commit that is refused at its first attempt are still repeated. So are those of a client whose lease was
lost: after a restore, the MDS may no longer list the objects that acknowledged them.
