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
// The second line of a script for a known issue is one of
//
//	# Expected failure: REGEXP
//	# Intermittent failure: REGEXP
//
// A failure then counts as the known issue only if the last line matches REGEXP.
// An expected failure fails the test by passing, and an intermittent one does not.
package reproducers
