# Extra mirrors of files with many readers

## Problem

Every client reads the same few reference files, and two servers hold each of them.

## Options

| Option | Verdict |
|---|---|
| Raise the file's mirror count while it is hot | Rejected without a measurement. That is evidence, and a file with evidence is read from its source alone: the busiest file would lose half its servers for the whole copy. Each failed copy would also be a repair. |
| A flag on entries of `Record.Mirrors` | Rejected. Every loop over the mirrors would have to skip them, and one omission would count an extra mirror as redundancy or put it in a write layout. |
| **A separate list, `Record.Extras`** | Chosen. The existing rules do not see it. It shares the fences, the copy, `StartCopy` and the driver. |

`StartCopy` accepts the durable record of an incomplete extra mirror in place of evidence. Its other two conditions
are unchanged. The fences are logged as repair fences, so the checkers of the repair order cover these copies.

The measure of demand is the number of layout holders. The metadata server does not see reads, and data servers
count bytes only in total. An idle holder counts too, until a recall: only active readers ask again.

A client reads from the first mirror of its layout. New mirrors therefore receive nothing until the readers are
recalled, which happens at most once a second. The rotation of the first mirror was one counter for all files. It is
now per file, so that other traffic does not make the shares uneven.

The nightly benchmark's reference files have 1 MiB, below the threshold of 4 MiB. Its check for repairs without a
cause is unchanged, and would report an extra mirror of any of its files.

## What the simulation found

In 8 of 100,000 schedules, a repair interrupted the copy to an extra mirror, and the plan ended with the repair.
The check that runs each second would have hidden this in a real cluster. The plan now continues with the copy;
150,000 schedules then passed.

## What the benchmark found

The first run with 1,200 clients had no extra mirror, and one server sent every byte for 30 s. The clients opened the
file within the verification delay, when its recorded length was still zero and its source was the only readable
mirror. No later request made the server look again. The tests had missed it because their readers connect slowly.
A file with many readers is now watched until it is settled, and its readers are then recalled.

## Limits

- The copies of one file run one at a time, from a regular mirror, under the repair throttle.
- A repair never uses an extra mirror as its source. The extra mirrors stay readable and do not expire during it.
- A restore adopts complete extra mirrors as surplus mirrors, and reports an unfinished one as a conflict.
