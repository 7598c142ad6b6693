// Package secretfile reads small text files that hold a key.
package secretfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

const byteOrderMark = "\ufeff"

// Read returns the content of path without a byte order mark. It refuses a file that
// other users can access, or that exceeds maxSize bytes. Errors call the file description.
func Read(description, path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", description, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", description, err)
	}
	if info.IsDir() {
		return nil, fmt.Errorf("%s %s is a directory, expected a file", description, path)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s %s has mode %04o, which lets other users access it: run chmod 600 %[2]s", description, path, mode)
	}
	content, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", description, err)
	}
	if len(content) > maxSize {
		return nil, fmt.Errorf("%s %s is too large, expected at most %d bytes", description, path, maxSize)
	}
	return bytes.TrimPrefix(content, []byte(byteOrderMark)), nil
}
