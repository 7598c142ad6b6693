// Package scenarios tests kinds of failure that operators of distributed file
// systems report, on clusters of real processes. A test judges by the bytes on
// the mirrors, by what clients observe and by the data servers' event logs.
//
// Tests of slow and failing disks need /dev/fuse. Without it they are skipped,
// unless CI=true.
package scenarios
