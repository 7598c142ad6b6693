package object

// SignedSequence is a durable sequence number of a store, which a client carries from
// the data server to the metadata server. The zero value means unknown.
type SignedSequence struct {
	Number uint64
	// Signature stops a client from making an intact disk look old with a higher Number.
	Signature uint64
}
