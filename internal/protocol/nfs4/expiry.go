package nfs4

import (
	"strconv"
	"strings"
	"time"
)

const expiryTagPrefix = "mirrorfs-expiry-ms="

// FormatExpiryTag returns the tag of a compound whose change must not start later than delay after the
// previous reply on its slot, or after the creation of its session. That needs no common clock.
func FormatExpiryTag(delay time.Duration) string {
	return expiryTagPrefix + strconv.FormatInt(delay.Milliseconds(), 10)
}

// IsTagExpired reports whether tag is from FormatExpiryTag, with a delay below elapsed.
func IsTagExpired(tag string, elapsed time.Duration) bool {
	digits, hasPrefix := strings.CutPrefix(tag, expiryTagPrefix)
	if !hasPrefix {
		return false
	}
	milliseconds, err := strconv.ParseInt(digits, 10, 64)
	return err == nil && elapsed.Milliseconds() > milliseconds
}

// NeedsReplayRecord reports whether only the server's record keeps an operation from running again on a new session.
func NeedsReplayRecord(args Args) bool {
	open, isOpen := args.(*OpenArgs)
	return isOpen && open.Create || args.Opcode().HasReplayRecord()
}
