// Package reproducers runs the scripts in scripts/, each of which checks one bug
// on a cluster of real processes. They need root and the packages of .ci/run:
//
//	MIRRORFS_REPRODUCER_TESTS=1 go test ./test/reproducers -run Script/ds/scrub-never-wraps
//
// A script runs in the root of the checkout. It exits with status 0 for correct
// behavior, and otherwise names the symptom in its last line. CONTROL=1 leaves
// out the trigger, in the scripts that mention it. FUSE_KERNEL=6.1 or 6.12 moves the
// FUSE mounts of a script's Python program into a guest with that kernel.
//
// A script's first comment may start with the rule that it checks: the quoted name of a promise
// in docs/guarantees.md, a label from docs/test-map.md such as P1, or a page of the manual.
//
// A script in scripts/linux runs with LINUX_MODE=direct, in which its cluster declares linux-sync
// and grants layouts, and with LINUX_MODE=relayed. One of these lines changes that:
//
//	# Needs layouts: REASON          (direct only)
//	# Depends on the access mode.    (also sync, which is direct with the mount option sync)
//	# Limit of the Linux client.     (also knfsd, the control on Linux's own server; see knfsd/README.md)
//	export LINUX_MODE=MODE           (that mode only, for a script in any directory)
//
// A script that depends on the access mode opens its files with O_WRONLY in the modes sync and relayed.
// In the mode direct it uses O_RDWR on a mount without sync. The servers cannot tell those writes
// from stores to a shared mapping, which sync does not cover. A file's first write descriptor is relayed
// if it has O_RDWR, so a guest's code that tests layouts with that flag calls open_with_layouts.
//
// A script for a known issue has one of the lines
//
//	# Expected failure: REGEXP
//	# Intermittent failure: REGEXP
//
// A failure then counts as the known issue only if the last line matches REGEXP.
// An expected failure fails the test by passing, and an intermittent one does not.
// A list of modes restricts a line, as in "# Expected failure (direct, knfsd): REGEXP".
//
// The output ends with the names and reasons of the failed runs.
//
// costs.txt holds the seconds and CPU seconds of each run, by which the runs are scheduled.
// Fewer run at once while the machine is saturated, or its host takes processor time.
// The flag -update-costs rewrites the lines of the selected runs.
package reproducers
