package object

// Lease is the metadata server's promise to one run of a data server that, until End, it revokes no writer
// without a fence there. It covers the read handles from Epoch up to the Epoch of the next Lease.
type Lease struct {
	Epoch Epoch
	// End is by the data server's clock, in Unix nanoseconds.
	End int64
}
