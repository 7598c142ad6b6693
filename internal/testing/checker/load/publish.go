package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	publishedName = "output"
	versionCount  = 8
)

// version is a file that is written under a temporary name and then renamed.
type version struct {
	*trackedFile
	// renameStart and renameEnd enclose the rename. renameEnd is Never until it has succeeded.
	renameStart, renameEnd model.Time
}

// publication is the series of files that have had publishedName.
type publication struct {
	mutex    sync.Mutex
	versions []version
}

// runPublishTestCase lets one actor replace a file by rename, while the others read it.
func runPublishTestCase(ctx context.Context, e *testCase) {
	p := &publication{}
	if !p.publishVersion(ctx, e) {
		return
	}
	writerCtx, markFinished := context.WithCancel(ctx)
	defer markFinished()
	isComplete := true
	e.runActors(func(index int, a *actor) {
		if index == 0 {
			defer markFinished()
			for count := 1; count < versionCount && isComplete; count++ {
				isComplete = p.publishVersion(ctx, e)
			}
			return
		}
		for count := 0; count < 8*versionCount && writerCtx.Err() == nil; count++ {
			a.runStep(ctx, e.path, func(ctx context.Context) error { return p.readVersion(ctx, e, a) })
		}
	})
	for _, published := range p.versions {
		e.runChecks(published.trackedFile)
	}
	if isComplete {
		last := p.versions[len(p.versions)-1].trackedFile
		last.name = publishedName
		e.files = append(e.files, last)
	}
}

func (p *publication) publishVersion(ctx context.Context, e *testCase) bool {
	a, index := e.actors[0], len(p.versions)
	tracked := &trackedFile{name: fmt.Sprintf("temporary%d", index)}
	isSaved := e.createFile(ctx, a, tracked, func(ctx context.Context, s *session) error {
		s.sleepBriefly()
		return s.writeRange(ctx, 0, s.drawSize(smallFileSize))
	})
	return isSaved && a.runStep(ctx, e.path, func(ctx context.Context) error {
		start := model.Now()
		defer a.recordCall("rename", start)
		p.mutex.Lock()
		p.versions = append(p.versions, version{tracked, start, model.Never})
		p.mutex.Unlock()
		if err := a.client.RenameAt(ctx, e.directory, tracked.name, e.directory, publishedName); err != nil {
			return err
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.versions[index].renameEnd = model.Now()
		return nil
	})
}

// readVersion expects the name to exist, and to be a complete version that was
// current during the open. The version may be replaced before it is read.
func (p *publication) readVersion(ctx context.Context, e *testCase, a *actor) error {
	identify := func(attributes client.Attributes, s *session) (*trackedFile, error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for index, opened := range p.versions {
			if opened.id != attributes.FileID {
				continue
			}
			if next := index + 1; next < len(p.versions) && p.versions[next].renameEnd < s.revalidatedAt {
				e.addViolations(publishedName, model.NewViolation(model.CheckPublish,
					"the open at %v returned version %d, which was replaced by %v", s.revalidatedAt, index, p.versions[next].renameEnd))
			}
			s.revalidatedAt = max(s.revalidatedAt, opened.renameStart)
			return opened.trackedFile, nil
		}
		return nil, fmt.Errorf("%s has the inode number %d, which no published version has", publishedName, attributes.FileID)
	}
	err := a.runSession(ctx, e.directory, publishedName, os.O_RDONLY, identify, func(ctx context.Context, s *session) error {
		s.sleepBriefly()
		err := s.readFile(ctx)
		if errors.Is(err, syscall.ESTALE) {
			return errors.Join(errUnlinkedFileLost, err)
		}
		return err
	})
	if errors.Is(err, syscall.ENOENT) {
		e.addViolations(publishedName, model.NewViolation(model.CheckPublish, "the name was missing at %v: %v", model.Now(), err))
		return nil
	}
	return err
}
