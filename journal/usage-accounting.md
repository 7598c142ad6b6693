# Load by client and user, and a truthful health

## Problem

One user slowed another host 2 to 4 times, and nothing named them. File data goes directly to the data servers, which see
only a signed filehandle, and one mount serves several users over one connection.

## Where to attribute

Only the last option was built. The others were rejected by reading the code.

| Option | Verdict |
|---|---|
| The MDS derives bytes from layout commits | Misses reads and overwrites. |
| Clients report statistics | The server sees nothing between two reports, or from a client that dies. |
| The DS counts by peer address | Names no user, and no single client of a host. |
| An identity in the filehandle | It already has the 64 bytes that NFSv3 allows. |
| A hash of client name and user ID as the layout's synthetic group | Chosen. Linux 6.1 and 6.12 send it as the AUTH_SYS group, so no request grows. It needs no record, and reclaims tell a new leader its meaning. |

The Go client computes the hash itself for a read, because its users share a read layout. A mount batches the commits of all
users under its own identity, so the MDS counts each file of a batch for the user who opened it.

A sample takes and empties each server's table. That needs no eviction and no baseline, and nothing is sent while nobody
watches. A table holds at most 16,448 entries, and the MDS remembers at most 131,072 owners. An overflow or a hash collision is
shown as unattributed.

## Cost

`bench/write_cpu.py MIRRORFS 1200 90` on 32 cores (AMD EPYC) offers 60,000 writes/s of 4 KiB, one commit each, while a dashboard
samples every second. The runs alternate between 8667c71 and that commit with only this work. Microseconds of CPU per saved write:

| | Before | After |
|---|---|---|
| All processes | 419.7, 377.3, 374.9, 370.2 | 382.5, 377.3, 378.4, 377.0 |
| MDS | 87.5, 92.1, 91.7, 90.6 | 94.5, 93.2, 93.7, 92.8 |
| Data servers | 159.8, 122.4, 121.0, 118.5 | 125.3, 123.3, 122.7, 122.8 |
| Clients | 172.2, 162.7, 162.0, 161.0 | 162.2, 160.4, 161.5, 161.0 |
| Saved writes/s | 52,290, 59,904, 59,882, 59,919 | 59,865, 59,851, 59,872, 59,896 |

The first run fell behind the offered rate. The median rises by 0.5% with that run and by 0.8% without it, and on the MDS alone
by 2.5% and 1.9%. Counting one operation takes 58 ns in `BenchmarkRecordOperation`, so most of the MDS's part is probably the
merge of 90 reports a second. That was not measured separately, and neither was the maximum rate.

## Causes of the dashboard's wrong statements

| Statement | Cause |
|---|---|
| Healthy while writes hang | The page counted online servers. The MDS now counts the failure domains that accept a mirror. |
| 1 s remaining | The estimate was the lower of those by files and by bytes, and small files finish first. The higher one overestimates repairs that copy only differences. |
| No reason for a blocked file | The MDS kept 100 arbitrary reasons, and the page listed the first 50 files. Also, an open file lost its reason when its writer resumed. |
| A disk counted several times | Each store reports the whole file system. It now also identifies it. |

## Mistakes

- The group was first set after the layout's size had been compared with the client's limit. An existing test found that.
- The users of a period were first ranked by their means, which hides a short peak in a day.

## Next steps

Concurrent writers of one file on one host share a layout, and so an account. The Go client could keep an account for each
record of its write log. Linux cannot.
