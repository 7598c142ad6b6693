// Package mdsload benchmarks a metadata server process over sockets, without
// I/O to data servers. See journal/metadata-speed.md.
package mdsload
