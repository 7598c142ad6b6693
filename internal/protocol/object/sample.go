package object

// MaxSampleCount limits the samples of one object.
const MaxSampleCount = 1024

// BlockSample identifies the content of one block of an object.
type BlockSample struct{ Block, Checksum uint64 }
