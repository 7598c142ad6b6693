# Failure scenarios on real clusters

`test/scenarios` has at least one test for each of 15 kinds of failure, and for the races that
need real processes. The tests were written from the scenario list after the system was built.
They judge by the bytes on every mirror, by what clients return and by the data servers' event logs.

## Injecting disk faults

| Option | Verdict |
|---|---|
| A fault switch in the servers | Rejected: production code would carry it. |
| `ds.Config.FileSystem`, in process | Not used here: no SIGKILL, no page cache, and no MDS. |
| A FUSE loopback file system under a node's directory | Chosen. |

The FUSE disk keeps an undo log of unsynced writes. A failed sync reverts the backing file and
leaves the kernel's page cache alone, so a restarted server can read bytes that are not on the
disk, as after a real writeback error. A power cut reverts all unsynced data and remounts. It does
not revert unsynced renames or creates. The same disk limits IOPS or bandwidth, hangs, or fails reads.

Placement is random, so a test creates its files on two servers and then adds the others.

## Faults found

No test found lost saved data or wrong bytes. Faults 1 to 3 were found by the first run, and 4 to 8
by slow results or by tests aimed at suspicions from reading the code.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A half-copied target was deleted when its server restarted. | The repair dropped every unreachable target. | A target stays until the repair completes. |
| 2 | 194 of 200 files with two copies were copied before the last file with one. | The priority ordered one scan, but 2,048 files at a time then took copy slots in order of arrival. A queued file's priority never rose. | One scan for each priority. Only one low-priority file at a time waits for a server's slots. The priority is stored whenever it changes. |
| 3 | With a 12 MiB/s target, a writer waited 3.3 s after SIGKILL of a mirror and 4.5 s after SIGSTOP. | The 400 ms pause budget limited the queueing of blocks, not the sync of the queue. | A copy syncs whenever its bytes have doubled. The waits are 0.8 to 1.4 s and 2.1 to 2.2 s on that disk. |
| 4 | A disk at 10 IOPS kept its writer: the test took 22 s. | A write and a sync take 200 ms there, which was exactly the threshold. | The threshold is 150 ms. The test takes 5 to 8 s. |
| 5 | A server whose segment files were deleted went on acknowledging writes. | Its open descriptor still worked. | Maintenance checks that the newest segment exists, and otherwise stops the store. |
| 6 | The repair of a 64 MiB file copied 54 MiB onto two 32 MiB disks and filled both. | Placement fell back to any server, because a length says nothing about the space that a sparse file needs. | An object's status counts its data blocks, and a target must have room for them. |
| 7 | A reader that could not reach one mirror hung for as long as a writer had the file open. | An open file is read from one designated mirror. | After two failures the client gets LAYOUTUNAVAILABLE and reads through the MDS. Changing the source was rejected: two readers with opposite partitions would change it back and forth. |
| 8 | A reader got EIO although one mirror was intact. | The damaged mirror stayed the source while the repair waited for the writer's recall. | New damage on the source designates another complete mirror. |

The syncs of fix 3 cost nothing measurable on a fast disk. `BenchmarkCopy256MiB`, alternately, gave
596, 632 and 608 MB/s without them and 685, 598 and 779 MB/s with them, on a busy machine.

The first test of fix 2 counted every overtaking file and failed under the race detector at a load
average of 128, with 67 against a limit of 50. It also counted copies that began before the scan of
the lost server had found the last single-copy file, which is correct use of an idle disk. It now
counts from that moment, with the same limit: 4 files, 14 to 32 under the race detector, and 82 in
a build whose copy slots ignore the priority.

Wrong guess: after fix 1, a resumed copy still sent 55 of 64 MiB, which looked like lost repair
state. It was fault 3. The target's disk had received 32 MiB, out of order, and only 9 MiB of them
formed a valid log prefix.

## Figures

`go test -run '^$' -bench . -benchtime 1x ./test/scenarios`, on 32 cores and one virtual disk that
all nodes and other jobs shared (load average 37 to 46, and about 130 for the second SIGSTOP run).

| 2 GiB file, one writer, a commit for each write of up to 256 KiB | Longest wait after one mirror stops | After the other is destroyed |
|---|---|---|
| SIGKILL, one run | 0.45 s | 0.97 s |
| SIGSTOP, two runs | 1.81 s, 1.66 s | 0.94 s, 1.02 s |

Every saved byte was recovered in each run. The benchmark destroys the second mirror just before the
first returns; the test covers both orders. `-large-file-mebibytes` sets the size.

| A dead writer's 1 GiB file with 16 KiB of differences, one run | Bytes |
|---|---|
| Copied | 16,384 |
| Read from disk by all data servers | 16,384 |
| Read by all their system calls, sockets and cached index included | 166,060 |

A paused server costs more than a killed one, because the MDS needs 1.1 to 1.3 s of missed probes to
notice it. The client's 100 ms drain and one 400 ms pause follow.

## Limits that remain

- A data server learns the MDS's log position every 200 ms and stores it every second. An MDS image
  that is newer than the positions that the servers know is not recognized as old.
- An outdated MDS that starts while every data server is down used to answer metadata requests until the
  first one returned. It now answers no client before one has confirmed its log position.
- Writes that a server acknowledges between the deletion of its files and the next maintenance
  check have only their other copy until the repair.
- A client whose packets to one data server are dropped, while the MDS reaches that server, waits
  for timeouts of 10 s and 2 s before it avoids the server.
- Two writers of one file that each cannot reach a different server of three save only about twice
  a second, because no pair of servers suits both. With a fourth server they run normally.
- Concurrent repairs do not reserve space, so together they can still fill a target.
- If the mirrors of an open file are damaged in different blocks, a read of the new source's damaged
  block can give EIO until the writer has been recalled.
