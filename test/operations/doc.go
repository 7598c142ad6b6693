// Package operations carries out the procedures of docs/operations.md and docs/backup.md on clusters
// of real processes, and measures the rebuild of a lost data server.
package operations
