package object

// CurrentPrefix is what an object's header says about its own completeness: the bytes before Length
// have every write and truncate that was saved before Epoch. The zero value states nothing.
//
// The data server logs it after the data that it describes, so it stays true through a crash or a
// rollback of the disk. It therefore outlasts a lost reply, and the loss of the metadata.
// It says nothing about later grants, which may have omitted the object.
type CurrentPrefix struct {
	Epoch  Epoch
	Length uint64
}

// NewWholePrefix returns the prefix of an object that is a complete mirror at epoch.
func NewWholePrefix(epoch Epoch) CurrentPrefix { return CurrentPrefix{Epoch: epoch, Length: MaxLength} }

// IsKnown is false for an object that only programs before object store format 5 have changed.
func (p CurrentPrefix) IsKnown() bool { return p.Epoch != 0 }

// IsWhole reports whether the object was a complete mirror at Epoch.
func (p CurrentPrefix) IsWhole() bool { return p.Length == MaxLength }
