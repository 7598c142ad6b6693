// Package kernel tests mirrorfs against the stock Linux NFS client, which runs
// in QEMU guests while the cluster runs on the host.
//
// The tests run only if MIRRORFS_KERNEL_TESTS is 1, and then fail if a
// prerequisite is missing. MIRRORFS_RUN_GUEST is the path of the script that
// boots a guest, by default ../shared/kernel-client/run-guest from the root of
// the repository.
package kernel
