// Package mutation shows that the tests detect a broken mechanism. Each entry of
// the table in mutations_test.go patches the source through go build -overlay,
// so production code has no switch for it, and names a test that must then fail
// with a given message.
//
// An ordinary go test only checks that every patch applies. To build and run
// the mutants, and print the results:
//
//	MIRRORFS_TEST_MUTATIONS=1 go test -count=1 -v ./test/mutation
package mutation
