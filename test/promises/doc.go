// Package promises tests each promise of mirrorfs with real processes. A test's
// name starts with the promise that it covers:
//
//	P1  A saved write survives the loss of one data server plus an MDS restart.
//	P2  A copy needs durable evidence, fenced writers and no open write intent.
//	P3  A cleanly reclaimed file is left alone; every other one is repaired.
//	P4  After a repair, all mirrors hold identical bytes.
//	P5  No write layout is granted unsafely during grace.
//	F1  No intent or report of a reclaim storm is dropped or misfiled.
//	F2  Repair copies only differences, and does not starve live I/O.
//	F3  A report for a changed mirror set is rejected, and the file is repaired.
//
// The verdicts come from replies to clients, from the bytes on each mirror and
// from the event logs of the data servers. Package mutation shows that these
// tests fail when a mechanism is broken, and matches their failure messages.
package promises
