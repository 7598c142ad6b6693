package eventlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// FileName is the name of the current log file in the directory of a DS.
	FileName         = "events.jsonl"
	previousFileName = FileName + ".1"
	formatVersion    = 1
	maxFileBytes     = 64 << 20
)

// Writer appends events. It keeps the current file and one previous file. An
// appended event survives the death of the process, but not a power loss: no
// recovery decision depends on the log. It is safe for concurrent use.
type Writer struct {
	directory    string
	maxFileBytes int64

	mutex     sync.Mutex
	file      *os.File // nil until the first append, and after an error or a rotation
	fileBytes int64
}

// NewWriter returns a Writer for directory, which must exist by the first Append.
func NewWriter(directory string) *Writer {
	return &Writer{directory: directory, maxFileBytes: maxFileBytes}
}

// Append writes events with the current time.
func (w *Writer) Append(events ...Event) error {
	if len(events) == 0 {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	now := time.Now().UnixNano()
	for _, event := range events {
		event.Version, event.TimeNanoseconds = formatVersion, now
		if err := encoder.Encode(event); err != nil {
			return err
		}
	}
	if err := w.prepareFile(); err != nil {
		return err
	}
	byteCount, err := w.file.Write(lines.Bytes())
	w.fileBytes += int64(byteCount)
	if err != nil {
		return errors.Join(err, w.closeFile())
	}
	return nil
}

// prepareFile opens the current file, after rotating it if it is full.
func (w *Writer) prepareFile() error {
	path := filepath.Join(w.directory, FileName)
	if w.file != nil && w.fileBytes >= w.maxFileBytes {
		if err := errors.Join(w.closeFile(), os.Rename(path, filepath.Join(w.directory, previousFileName))); err != nil {
			return err
		}
	}
	if w.file != nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if w.fileBytes, err = removeIncompleteLine(file); err != nil {
		return errors.Join(err, file.Close())
	}
	w.file = file
	return nil
}

// removeIncompleteLine truncates file after its last newline and returns its new length.
func removeIncompleteLine(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	var buffer [4096]byte
	length := info.Size()
	for length > 0 {
		tail := buffer[:min(length, int64(len(buffer)))]
		length -= int64(len(tail))
		if _, err := file.ReadAt(tail, length); err != nil {
			return 0, err
		}
		if index := bytes.LastIndexByte(tail, '\n'); index >= 0 {
			length += int64(index) + 1
			break
		}
	}
	return length, file.Truncate(length)
}

func (w *Writer) closeFile() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}

// Close releases the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.closeFile()
}

// ReadEvents returns the retained events of the DS whose directory is given,
// oldest first. It ignores an incomplete last line, so the DS may be running.
func ReadEvents(directory string) ([]Event, error) {
	var events []Event
	for _, name := range []string{previousFileName, FileName} {
		path := filepath.Join(directory, name)
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		lineNumber := 0
		for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
			lineNumber++
			var event Event
			if err := json.Unmarshal(line, &event); err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
			}
			if event.Version != formatVersion {
				return nil, fmt.Errorf("%s:%d: format version %d, but this program supports version %d", path, lineNumber, event.Version, formatVersion)
			}
			events = append(events, event)
		}
	}
	return events, nil
}
