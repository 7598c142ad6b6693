// Package pebbledb opens the Pebble databases of the metadata server and the data server.
package pebbledb

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// Observer receives what a database reports outside of a call's result.
type Observer struct {
	Logger *slog.Logger
	// OnBackgroundError is called when a flush or a compaction fails. Pebble retries
	// it forever, so the owner must stop: a failed sync cannot be repeated safely.
	OnBackgroundError func(error)
	// OnCorruption is called when a file fails its checksum or is missing.
	OnCorruption func(error)
}

// Open opens a database that a power loss at any time leaves usable. The database
// has no write-ahead log, because each owner has its own: a write is durable only
// after a flush. options.FS must not be nil.
func Open(directory string, options *pebble.Options, observer Observer) (*pebble.DB, error) {
	options = options.Clone()
	options.FS = orderedMarkerFS{options.FS}
	options.DisableWAL = true
	options.Logger = Logger{observer.Logger}
	options.EventListener = &pebble.EventListener{
		BackgroundError: observer.OnBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			observer.OnCorruption(fmt.Errorf("file %s: %w", info.Path, info.Details))
		},
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return database, nil
}

// Logger adapts slog to pebble.Logger.
type Logger struct{ Output *slog.Logger }

// Logf formats the message only if level is enabled.
func (l Logger) Logf(level slog.Level, format string, values ...any) {
	if l.Output.Enabled(context.Background(), level) {
		l.Output.Log(context.Background(), level, fmt.Sprintf(format, values...))
	}
}

// Infof logs at debug level.
func (l Logger) Infof(format string, values ...any) { l.Logf(slog.LevelDebug, format, values...) }

// Errorf logs at error level.
func (l Logger) Errorf(format string, values ...any) { l.Logf(slog.LevelError, format, values...) }

// Fatalf ends the process with status 1, as for any other disk failure. Pebble calls it when it cannot write
// its manifest. It must not return, and Pebble then holds locks that a shutdown would wait for forever.
func (l Logger) Fatalf(format string, values ...any) {
	fmt.Fprintf(os.Stderr, "mirrorfs: database failure: %s\n", fmt.Sprintf(format, values...))
	os.Exit(1)
}
