package writeback

// maxChainLength equals the depth of the client's pipeline for unordered writes.
const maxChainLength = 16

// Chain is a list of records that must not overtake each other. Each mirror applies them in
// order and syncs once, so it always holds a prefix, as if each had waited for the previous one.
type Chain struct {
	Writes []Write
	// IsAppend means that each write is one or more whole appends. Otherwise
	// they are disjoint overwrites, whose total size is at most that of one record.
	IsAppend bool
}

// StartChain must directly follow the StartWrite that returned head. It starts the records
// that would otherwise wait for head, if any. Each write of chain needs its own FinishWrite.
//
// Records from earlier grants form no chain. A failed chain saves nothing, so on a slow disk
// one recall after another could cancel it.
func (s *State) StartChain(head Write) (chain Chain, found bool) {
	first := &s.records[s.startedCount-1]
	isOrdered := s.isWholeAppend(s.startedCount-1) || first.isBarrier(s.getRecordSize()) && !first.growsFile
	if !isOrdered || s.writtenCount < s.startedCount-1 || head.Sequence <= s.backlogThrough || !s.canExtendChain() {
		return Chain{}, false
	}
	chain = Chain{Writes: []Write{head}, IsAppend: first.isAppend}
	for len(chain.Writes) < maxChainLength && s.canExtendChain() {
		chain.Writes = append(chain.Writes, s.startNextRecord())
	}
	return chain, true
}

func (s *State) isWholeAppend(index int) bool {
	return s.endsAppend(index) && !s.continuesAppend(index)
}

// canExtendChain reports whether the next pending record can follow the records in flight, which form a chain.
func (s *State) canExtendChain() bool {
	if !s.hasStartable() {
		return false
	}
	if s.records[s.writtenCount].isAppend {
		return s.isWholeAppend(s.startedCount)
	}
	next := &s.records[s.startedCount]
	totalSize := 0
	for index := s.writtenCount; index <= s.startedCount; index++ {
		totalSize += len(s.records[index].data)
	}
	// A barrier after a record that grows the file must wait for a commit.
	return next.isOverwrite && !next.growsFile && totalSize <= s.getRecordSize() && !s.isOverlapBlocked()
}
