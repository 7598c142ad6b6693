package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const checkPollInterval = 100 * time.Millisecond

// mirrorChecker is the part of verify.Verifier that a Checker uses.
type mirrorChecker interface {
	CheckFile(ctx context.Context, file object.FileID, visit func(offset uint64, data []byte)) (verify.FileResult, error)
	Close()
}

// Checker compares the bytes on every mirror with what was saved. It is safe for concurrent use.
type Checker struct{ mirrors mirrorChecker }

// NewChecker returns a Checker that waits for the verification or repair of each file first. certificatePath may be empty.
func NewChecker(operator *admin.Client, certificatePath string) (*Checker, error) {
	verifier := verify.New(nil, verifiedLocator{operator})
	return &Checker{mirrors: verifier}, verifier.LoadCertificate(certificatePath)
}

// Close closes the connections to the data servers.
func (c *Checker) Close() { c.mirrors.Close() }

// verifiedLocator waits for one file at a time, because a cluster under the load
// of other instances is never verified as a whole.
type verifiedLocator struct{ operator *admin.Client }

func (l verifiedLocator) GetMirrors(ctx context.Context, file object.FileID) (admin.MirrorSet, error) {
	for {
		set, err := l.operator.GetMirrors(ctx, file)
		if err != nil || set.IsVerified {
			return set, err
		}
		if err := SleepUntil(ctx, time.Now().Add(checkPollInterval)); err != nil {
			return set, fmt.Errorf("file %d has a write intent, or a pending verification or repair: %w", file, err)
		}
	}
}

// CheckDirectory checks through reader that the directory of owner holds exactly
// the given closed files, and checks each of them on every mirror.
func (c *Checker) CheckDirectory(ctx context.Context, reader, owner *Client, files []*File) (findings Findings) {
	missingByName := map[string]*File{}
	for _, file := range files {
		missingByName[file.Name] = file
	}
	for entry, err := range reader.ReadDir(ctx, owner.directoryPath) {
		if err != nil {
			findings.AddError("%v", err)
			return findings
		}
		path, file, actual := owner.GetPath(entry.Name), missingByName[entry.Name], entry.Attributes
		delete(missingByName, entry.Name)
		switch {
		case file == nil:
			findings.AddError("%s exists, but was deleted, renamed or never created", path)
		case file.hasUnsavedWrite:
			// The failed write has been counted as an error, and leaves the content undefined.
		case object.FileID(actual.FileID) != file.ID || actual.Size != file.getSize():
			findings.AddError("%s is file %d with %d bytes, expected file %d with %d", path, actual.FileID, actual.Size, file.ID, file.getSize())
			fallthrough
		default:
			findings.Merge(c.checkFile(ctx, path, file))
		}
	}
	for name, file := range missingByName {
		findings.AddError("%s is missing", owner.GetPath(name))
		findings.addWrongBytes(owner.GetPath(name), file.getSize())
	}
	return findings
}

// comparison is the outcome of reading all mirrors of a file.
type comparison struct {
	verify.FileResult
	// wrongByteCount counts the bytes that were read, and differ from the saved bytes or between
	// mirrors, and the saved bytes beyond the size of the file.
	wrongByteCount uint64
	// unreadByteCount counts the saved bytes that no mirror returned.
	unreadByteCount uint64
}

func (c *Checker) compareMirrors(ctx context.Context, file *File) (result comparison, err error) {
	var agreedByteCount uint64
	result.FileResult, err = c.mirrors.CheckFile(ctx, file.ID, func(offset uint64, data []byte) {
		agreedByteCount += uint64(len(data))
		result.wrongByteCount += file.content.countWrongBytes(file.versions, offset, data)
	})
	result.wrongByteCount += result.DifferingByteCount + file.getSize() - min(result.Size, file.getSize())
	if result.DifferingByteCount == 0 {
		result.unreadByteCount = result.Size - agreedByteCount
	}
	return result, err
}

func (c *Checker) checkFile(ctx context.Context, path string, file *File) Findings {
	result, err := c.compareMirrors(ctx, file)
	findings := result.getFindings(path, err)
	if err == nil {
		findings.CheckedFileCount = 1
		findings.CheckedByteCount = file.getSize()
	}
	return findings
}

// getFindings describes the result and the error of compareMirrors.
func (c comparison) getFindings(path string, err error) (findings Findings) {
	if err != nil {
		findings.AddError("check %s: %v", path, err)
		return findings
	}
	findings.addWrongBytes(path, c.wrongByteCount)
	if c.unreadByteCount > 0 {
		problem := fmt.Sprintf("%s: no mirror returned %d bytes", path, c.unreadByteCount)
		findings.Merge(Findings{WrongByteCount: c.unreadByteCount, UnreadByteCount: c.unreadByteCount, Problems: []string{problem}})
	}
	for _, problem := range c.Problems {
		findings.AddError("%s: %s", path, problem)
	}
	return findings
}

// checkSample checks a file while faults may be in progress. Wrong bytes count at once. An outage
// can explain every other problem, so that counts only if it lasts until ctx ends.
func (c *Checker) checkSample(ctx context.Context, path string, file *File) Findings {
	for {
		result, err := c.compareMirrors(ctx, file)
		findings := result.getFindings(path, err)
		if len(findings.Problems) == 0 {
			return Findings{SampledFileCount: 1}
		}
		if (err == nil && result.wrongByteCount > 0) || SleepUntil(ctx, time.Now().Add(checkPollInterval)) != nil {
			return findings
		}
	}
}
