# Many concurrent Linux flushes exceed a quota (open)

- **Found by** the independent test of the second [fix for followers](follower-in-quota-gets-zeros.md).
- **Symptom:** without a fault, eight flushes of 6 MB stored up to 34 MB in a quota of 24 MB. On 6.1 most errors were `EIO` instead of `EDQUOT`. No saved data was lost.
- **Cause,** in part: `examineReturn` gives a refused file a confirmed mark, and thus the [exemption](synced-writer-exceeds-quota-after-fault.md).
  `shrinkReservation` of its next grant also drops uncharged bytes.
- **Failed attempt:** with `IsQuotaExhausted` in `checkLayoutQuota`, 3 of 10 rounds still exceeded the quota. Time ran out for another.
- **Test:** `linux/eight-flushes-exceed-quota` is an intermittent failure, with three of the original five rounds.

| Rounds beyond the quota | Before the fix for followers | With it |
|---|---|---|
| Linux 6.1 | 1 of 15 | 9 of 13 |
| Linux 6.12 | 4 of 12 | 3 of 9 |

That fix stays, because readers got wrong bytes without it. These runs precede the [faster refusal](competing-flushes-block-reader.md).

**On an overloaded machine.** One later round exceeded the quota by 595,200 bytes, and was not traced. Traced runs with stalls of the guest or of all servers used no exemption in about 20 rounds. Pauses of one data server for 2.5 to 5 s
exceeded it in 15 of 15 rounds, and the one examined trace showed the open [exemption after a fault](linux-sync-hosts.md#quotas). A server that is silent for 1.1 s counts as unreachable.
A slow disk has the same result, because the MDS recalls its write layouts. With delayed syncs of the data servers, five of seven traced rounds stored 26 to 48 MB. Each used that exemption after the
verdict "slow disk", and no server was unreachable. With random pauses of the guest and the MDS for up to 3 s, and of a data server for up to 0.6 s, none of 29 rounds had an exemption.
This script and three others without a fault therefore tolerate an excess on a direct host if the MDS has logged an unreachable server, a slow disk or a slow link. The excess
must not exceed the size of the files whose flush it has logged as interrupted.
With syncs of the MDS delayed by 3.5 s, one returned layout gave its file the exemption without such a message. All three rounds stayed within the quota. An excess from that cause would still fail the script.
