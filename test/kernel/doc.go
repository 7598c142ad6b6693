// Package kernel tests mirrorfs against the stock Linux NFS client, which runs
// in QEMU guests while the cluster runs on the host.
//
// The tests run only if MIRRORFS_KERNEL_TESTS is 1, and then fail if a
// prerequisite is missing. The script guest/run-guest boots a guest.
package kernel
