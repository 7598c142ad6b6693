// Package compatibility tests that this version opens, and reads whole, the
// disks of a cluster that an earlier version wrote. Each archive in testdata
// holds the key, the server directories and a metadata backup of one killed
// cluster. The key protects nothing else.
//
// To write an archive with this version:
//
//	go test ./test/compatibility -write-fixture testdata/vN.tar.gz
//
// Never replace the archive of a released version. Add one for each new format.
package compatibility
