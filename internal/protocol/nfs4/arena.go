package nfs4

// argsArena is reusable memory for the arguments of the operations that every saved write needs.
type argsArena struct {
	sequences     []SequenceArgs
	putFHs        []PutFHArgs
	layoutCommits []LayoutCommitArgs
	getAttrs      []GetAttrArgs
}

// allocateArgs returns zeroed arguments, which are valid until releaseAll.
func (a *argsArena) allocateArgs(opcode Opcode, decodedType operationType) Args {
	switch opcode {
	case OpSequence:
		return appendZero(&a.sequences)
	case OpPutFH:
		return appendZero(&a.putFHs)
	case OpLayoutCommit:
		return appendZero(&a.layoutCommits)
	case OpGetAttr:
		return appendZero(&a.getAttrs)
	}
	return decodedType.newArgs()
}

func (a *argsArena) releaseAll() {
	removeAll(&a.sequences)
	removeAll(&a.putFHs)
	removeAll(&a.layoutCommits)
	removeAll(&a.getAttrs)
}

// appendZero returns the new element. If the slice moves, earlier results keep its old array.
func appendZero[T any](elements *[]T) *T {
	var zero T
	*elements = append(*elements, zero)
	return &(*elements)[len(*elements)-1]
}

// removeAll also drops the elements' references to the request's buffer.
func removeAll[T any](elements *[]T) {
	clear(*elements)
	*elements = (*elements)[:0]
}
