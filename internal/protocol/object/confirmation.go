package object

// WriteQuery asks the metadata server which client writes to one mirror it will never have undone.
// The answer is the position of the newest such write, or zero.
type WriteQuery struct {
	Object    ID            `json:"object"`
	LastWrite WritePosition `json:"last_write"`
}

// MaxWriteQueryCount limits the queries of one call.
const MaxWriteQueryCount = 1024
