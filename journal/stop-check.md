# Deciding whether a host can stop

`mirrorfs wait` was the only gate of a rolling restart. It never returns under load, and it cannot say whether two given hosts can stop.

| Design | Result |
|---|---|
| Infer from the counts in `status`: no file at risk, and the hosts in one failure domain | Constant time, but wrong after a failure domain was renamed, and it refuses two hosts that share no file. |
| One call that scans the servers' files | Exceeds the 5 s limit of an operator call, and a failover loses its progress. |
| Pages of each server's index, judged from the stored records | Chosen. It takes no file lock and loads nothing into the file table. |

The rule (`Record.StaysReadableWithout`) errs toward a refusal: a restarted mirror with unverified writes does not count, although a
receipt often makes it readable. The witnesses were missing from the first design: two members with too few data servers
cannot record the exclusion of the third, so they commit nothing.

A cluster of two data servers cannot write while one is stopped. Refusing that would forbid every reboot, so it is only a notice.

# Resuming an import

"Skip newer targets" alone loses data: an interrupted overwrite in place leaves a short file with a new mtime. An update therefore always
writes a temporary file. Symbolic links and FIFOs had the same gap between their creation and their attributes, and now get a temporary name too.
A temporary name contains a hash of its target's name, so a resumption removes the remains of a killed copy but not the files of a
concurrent copy into the same directory.
