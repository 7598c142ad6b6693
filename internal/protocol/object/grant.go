package object

// GrantEpochs locates a write grant in the history of its file. Nothing came between it
// and the client's previous grant unless OtherWriter or Truncate exceeds that one's epoch.
type GrantEpochs struct {
	Grant Epoch
	// OtherWriter is the epoch of the latest grant to another client, or zero. In a read
	// layout, it is the lowest epoch with which a client may still write.
	OtherWriter Epoch
	// Truncate is above the epoch of every grant that a truncate has followed.
	Truncate Epoch
}
