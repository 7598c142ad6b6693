// Package deployment tests mirrorfs as an administrator sets it up: from the
// files of mirrorfs init and from the Debian package, with the default security.
package deployment
