package checker_test

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// bug names a fault that buggyClient and buggyFile add to the real client.
type bug string

const (
	noBug                bug = "none"
	lostWrite            bug = "lost-write"
	falseZeros           bug = "false-zeros"
	earlyEnd             bug = "early-end-of-file"
	ignoredTruncate      bug = "ignored-truncate"
	repeatedAppend       bug = "repeated-append"
	sharedWriteLock      bug = "shared-write-lock"
	repeatedMkdir        bug = "repeated-mkdir"
	twoStepRename        bug = "two-step-rename"
	changedMtime         bug = "changed-mtime"
	failedClose          bug = "failed-close"
	truncatingAllocation bug = "truncating-allocation"
	falseHole            bug = "false-hole"
	skippedData          bug = "skipped-data"
	ignoredNoReplace     bug = "ignored-noreplace"
	earlyQuotaError      bug = "early-quota-error"
	exceededQuota        bug = "exceeded-quota"
	repeatedDeletion     bug = "repeated-deletion"
	invisibleRestore     bug = "invisible-restore"
)

type buggyClient struct {
	load.Client
	bug      bug
	operator *admin.Client
}

func (c buggyClient) OpenAt(ctx context.Context, parent client.Handle, name string, flag int, mode uint32) (load.File, error) {
	file, err := c.Client.OpenAt(ctx, parent, name, flag, mode)
	if err != nil {
		return nil, err
	}
	isInQuota := strings.HasPrefix(name, "quota")
	if c.bug == exceededQuota && isInQuota && flag&os.O_CREATE != 0 {
		err = c.raiseByteLimits(ctx)
	}
	return buggyFile{file, c.bug, flag, isInQuota}, err
}

// raiseByteLimits adds one byte to every quota.
func (c buggyClient) raiseByteLimits(ctx context.Context) error {
	quotas, err := c.operator.ListQuotas(ctx)
	for _, quota := range quotas {
		byteLimit := quota.Limit.Bytes + 1
		err = errors.Join(err, c.operator.SetQuota(ctx, string(quota.Path), &admin.QuotaUpdate{Bytes: &byteLimit}))
	}
	return err
}

func (c buggyClient) RemoveAt(ctx context.Context, parent client.Handle, name string) error {
	err := c.Client.RemoveAt(ctx, parent, name)
	if err == nil && c.bug == repeatedDeletion && strings.HasPrefix(name, "trash") {
		_, err = c.MkdirAt(ctx, parent, name, 0o755)
		err = errors.Join(err, c.Client.RemoveAt(ctx, parent, name))
	}
	return err
}

func (c buggyClient) Lookup(ctx context.Context, parent client.Handle, name string) (client.Attributes, error) {
	if c.bug == invisibleRestore && strings.HasPrefix(name, "trash") {
		return client.Attributes{}, syscall.ENOENT
	}
	return c.Client.Lookup(ctx, parent, name)
}

func (c buggyClient) RenameNoReplaceAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error {
	if c.bug == ignoredNoReplace {
		return c.RenameAt(ctx, oldParent, oldName, newParent, newName)
	}
	return c.Client.RenameNoReplaceAt(ctx, oldParent, oldName, newParent, newName)
}

func (c buggyClient) MkdirAt(ctx context.Context, parent client.Handle, name string, mode uint32) (client.Attributes, error) {
	attributes, err := c.Client.MkdirAt(ctx, parent, name, mode)
	if err == nil && c.bug == repeatedMkdir {
		return c.Client.MkdirAt(ctx, parent, name, mode)
	}
	return attributes, err
}

func (c buggyClient) RenameAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error {
	if c.bug == twoStepRename && strings.HasPrefix(oldName, "temporary") && c.RemoveAt(ctx, newParent, newName) == nil {
		time.Sleep(20 * time.Millisecond)
	}
	return c.Client.RenameAt(ctx, oldParent, oldName, newParent, newName)
}

type buggyFile struct {
	load.File
	bug       bug
	flag      int
	isInQuota bool
}

func (f buggyFile) AttributesAtOpen() client.Attributes {
	attributes := f.File.AttributesAtOpen()
	if f.bug == changedMtime {
		attributes.ModifyTime = time.Now()
	}
	return attributes
}

func (f buggyFile) WriteAtContext(ctx context.Context, data []byte, offset int64) (int, error) {
	if f.bug == earlyQuotaError && f.isInQuota && offset > 0 {
		return 0, syscall.EDQUOT
	}
	if f.bug == lostWrite && offset+int64(len(data)) < int64(f.AttributesAtOpen().Size) {
		// After a truncate the write can extend the file. Its last byte keeps the size right, so only content is wrong.
		lastIndex := len(data) - 1
		count, err := f.File.WriteAtContext(ctx, data[lastIndex:], offset+int64(lastIndex))
		return lastIndex + count, err
	}
	return f.File.WriteAtContext(ctx, data, offset)
}

func (f buggyFile) ReadAtContext(ctx context.Context, data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAtContext(ctx, data, offset)
	switch {
	case count > 0 && f.bug == falseZeros:
		data[count/2] = 0
	case count > 0 && f.bug == earlyEnd:
		return count - 1, io.EOF
	}
	return count, err
}

func (f buggyFile) TruncateContext(ctx context.Context, size int64) error {
	if f.bug == ignoredTruncate {
		return nil
	}
	return f.File.TruncateContext(ctx, size)
}

func (f buggyFile) Allocate(ctx context.Context, offset, length int64) error {
	if f.bug == truncatingAllocation {
		return f.TruncateContext(ctx, offset+length)
	}
	return f.File.Allocate(ctx, offset, length)
}

func (f buggyFile) FindHole(ctx context.Context, offset int64) (int64, error) {
	if f.bug == falseHole {
		return offset, nil
	}
	return f.File.FindHole(ctx, offset)
}

func (f buggyFile) FindData(ctx context.Context, offset int64) (int64, error) {
	if f.bug == skippedData {
		offset++
	}
	return f.File.FindData(ctx, offset)
}

func (f buggyFile) AppendContext(ctx context.Context, data []byte) (uint64, int, error) {
	offset, count, err := f.File.AppendContext(ctx, data)
	if err == nil && f.bug == repeatedAppend {
		return f.File.AppendContext(ctx, data)
	}
	return offset, count, err
}

func (f buggyFile) Lock(ctx context.Context, lock client.Lock) error {
	if f.bug == sharedWriteLock {
		lock.Type = client.ReadLock
	}
	return f.File.Lock(ctx, lock)
}

func (f buggyFile) CloseContext(ctx context.Context) error {
	err := f.File.CloseContext(ctx)
	if f.bug == failedClose && f.flag&os.O_RDWR != 0 {
		return client.ErrDataLost
	}
	return err
}

func runWithBug(t *testing.T, cluster *clustertest.Cluster, planted bug, duration time.Duration) *checker.Report {
	report, err := checker.Run(t.Context(), checker.Config{
		MDSAddresses: cluster.MDSAddresses(), Operator: cluster.Admin(),
		Prefix: string(planted), Seed: 1, Duration: duration, Timeout: 2 * time.Minute, Progress: t.Output(),
		WrapClient: func(real load.Client) load.Client { return buggyClient{real, planted, cluster.Admin()} },
	})
	require.NoError(t, err)
	return report
}

func TestPlantedClientBugsAreCaught(t *testing.T) {
	t.Parallel()
	// A run ends at its first violation, so only a missed bug takes this long.
	const detectionTimeout = time.Minute
	for planted, expectedChecks := range map[bug][]model.Check{
		noBug:                nil,
		lostWrite:            {model.CheckContent},
		falseZeros:           {model.CheckContent},
		earlyEnd:             {model.CheckSize},
		ignoredTruncate:      {model.CheckSize, model.CheckContent},
		repeatedAppend:       {model.CheckAppend},
		sharedWriteLock:      {model.CheckLock},
		repeatedMkdir:        {model.CheckNamespace},
		twoStepRename:        {model.CheckPublish},
		changedMtime:         {model.CheckIdentity},
		failedClose:          {model.CheckError},
		truncatingAllocation: {model.CheckSize, model.CheckContent},
		falseHole:            {model.CheckContent},
		skippedData:          {model.CheckContent},
		ignoredNoReplace:     {model.CheckNamespace},
		earlyQuotaError:      {model.CheckQuota},
		exceededQuota:        {model.CheckQuota},
		repeatedDeletion:     {model.CheckTrash},
		invisibleRestore:     {model.CheckTrash},
	} {
		t.Run(string(planted), func(t *testing.T) {
			cluster := clustertest.Start(t, clustertest.Options{})
			if planted == noBug {
				require.NoError(t, runWithBug(t, cluster, planted, time.Second).Check())
				return
			}
			duration := detectionTimeout
			if planted == changedMtime {
				// The second look at an mtime is the final audit.
				duration = time.Second
			}
			report := runWithBug(t, cluster, planted, duration)
			require.Error(t, report.Check())
			require.Contains(t, expectedChecks, report.Violations[0].Check)
		})
	}
}
