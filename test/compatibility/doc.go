// Package compatibility tests that this version opens, and reads whole, the
// disks of a cluster that an earlier version wrote. Each archive in testdata
// holds the key, the server directories and a metadata backup of one killed
// cluster. The key protects nothing else.
//
// The archives in testdata/features hold what the third release lacks: hybrid
// stores, a snapshot, a clone, ACLs, an audit log, an export rule and certificates.
//
// To write the archives of this version:
//
//	go test ./test/compatibility -write-fixture testdata/vN.tar.gz -write-feature-fixture testdata/features/vN.tar.gz
//
// The first three releases wrote v1, v3 and v7. Never replace the archive of a
// released version. Add one for each new format.
package compatibility
