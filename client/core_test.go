package client_test

import (
	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// toCoreFile gives a test the methods that only the FUSE mount uses.
func toCoreFile(file *client.File) *fsclient.File { return (*fsclient.File)(file) }
