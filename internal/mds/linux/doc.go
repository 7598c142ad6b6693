// Package linux is the root of the metadata server's packages that only the Linux NFS client needs.
// A client's clientstate.Profile says whether they apply. None of them imports its caller.
//
// Package nfsserver uses these for the host's caches:
//
//   - sizerefresh makes the host fetch the size before it gets a lock.
//   - attributebarrier makes it repeat a GETATTR whose size it would discard.
//   - namecache finds the requests that may use a removed name.
//   - sillyrename joins the two RENAMEs that replace an open file.
//
// Package layout uses these for the host's flushes:
//
//   - flushbarrier decides, without I/O, when a request waits for unsaved pages, and when their write-back is refused.
//   - flushquery asks the mirrors what they have received.
//   - marks sets and ends those waits, and flushrecords stores them.
//   - tails hides the holes of a flush through the metadata server, and stalls stops its timeouts for a silent host.
//   - padding recognizes the zeros with which an outdated last page would erase another client's append.
//   - layoutrecords recalls the layouts from before a restart.
//
// The files linux_*.go of those two packages apply the results to a compound or a grant.
package linux
