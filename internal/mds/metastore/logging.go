package metastore

import (
	"fmt"
	"log/slog"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/pebbledb"
)

// libraryLogger adapts slog to the logger interface of raft, with the levels of pebbledb.Logger.
type libraryLogger pebbledb.Logger

func (l libraryLogger) Debugf(string, ...any) {}
func (l libraryLogger) Infof(format string, values ...any) {
	pebbledb.Logger(l).Infof(format, values...)
}
func (l libraryLogger) Warningf(format string, values ...any) {
	pebbledb.Logger(l).Logf(slog.LevelWarn, format, values...)
}
func (l libraryLogger) Errorf(format string, values ...any) {
	pebbledb.Logger(l).Errorf(format, values...)
}
func (l libraryLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l libraryLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

func (l libraryLogger) Debug(...any)          {}
func (l libraryLogger) Info(values ...any)    { l.Infof("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l libraryLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l libraryLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }
