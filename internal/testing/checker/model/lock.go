package model

import "fmt"

// LockHold is a period in which a session is known to have held a byte-range lock.
type LockHold struct {
	Session        string
	IsExclusive    bool
	Offset, Length int64
	// Start follows the lock call, and End precedes the unlock call.
	Start, End Time
}

func (h LockHold) String() string {
	return fmt.Sprintf("%v to %v %s: lock offset %d length %d, exclusive: %t", h.Start, h.End, h.Session, h.Offset, h.Length, h.IsExclusive)
}

// CheckLockHolds verifies that no two conflicting locks of a file were held at once.
func CheckLockHolds(holds []LockHold) []Violation {
	for index, a := range holds {
		for _, b := range holds[:index] {
			sharesBytes := a.Offset < b.Offset+b.Length && b.Offset < a.Offset+a.Length
			if sharesBytes && (a.IsExclusive || b.IsExclusive) && a.Start < b.End && b.Start < a.End {
				return []Violation{AttachHistory(NewViolation(CheckLock, "two conflicting locks were held at %v", max(a.Start, b.Start)), a, b)}
			}
		}
	}
	return nil
}
