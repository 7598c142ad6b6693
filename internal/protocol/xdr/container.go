package xdr

// Pointer is satisfied by *T if *T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Slice codes an array of at most limit elements. Decoding yields nil for
// length 0.
func Slice[T any, P Pointer[T]](c *Codec, elements *[]T, limit int) {
	codeElementCount(c, elements, limit)
	for index := 0; index < len(*elements) && c.err == nil; index++ {
		P(&(*elements)[index]).CodeXDR(c)
	}
}

// SliceFunc is Slice with an explicit element format, such as Uint32.
func SliceFunc[T any](c *Codec, elements *[]T, limit int, codeElement func(*Codec, *T)) {
	codeElementCount(c, elements, limit)
	for index := 0; index < len(*elements) && c.err == nil; index++ {
		codeElement(c, &(*elements)[index])
	}
}

// Uint32Slice is SliceFunc with Uint32. It makes no indirect call, so c can stay on the stack.
func Uint32Slice(c *Codec, elements *[]uint32, limit int) {
	codeElementCount(c, elements, limit)
	for index := range *elements {
		Uint32(c, &(*elements)[index])
	}
}

// codeElementCount codes the length of an array. A decoder allocates the
// elements only if the remaining input can hold them.
func codeElementCount[T any](c *Codec, elements *[]T, limit int) {
	count := c.codeLength(len(*elements), limit)
	if !c.decoding {
		return
	}
	*elements = nil
	if count > len(c.Remaining())/unitSize {
		c.failTruncated(count * unitSize)
	} else if count > 0 {
		*elements = make([]T, count)
	}
}

// Optional codes a value that is absent if the pointer is nil.
func Optional[T any, P Pointer[T]](c *Codec, value **T) {
	if codePresence(c, value) {
		P(*value).CodeXDR(c)
	}
}

// OptionalFunc is Optional with an explicit format, such as Uint64.
func OptionalFunc[T any](c *Codec, value **T, codeValue func(*Codec, *T)) {
	if codePresence(c, value) {
		codeValue(c, *value)
	}
}

func codePresence[T any](c *Codec, value **T) bool {
	present := *value != nil
	Bool(c, &present)
	if c.decoding {
		*value = nil
		if present {
			*value = new(T)
		}
	}
	return present
}
