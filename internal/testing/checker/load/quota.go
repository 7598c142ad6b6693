package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// maxQuotaExtension fits in one FUSE request, so that a mount accepts or refuses the whole write.
const maxQuotaExtension = 128 << 10

// quotaTestCase extends one file for each actor, under a common byte limit.
type quotaTestCase struct {
	*testCase
	byteLimit int64
	// requestedBytes is an upper bound of the usage: the extensions that have begun and were not refused.
	requestedBytes atomic.Int64
}

// runQuotaTestCase lets all actors write until the quota refuses them. Then exactly the remaining bytes must fit.
func runQuotaTestCase(ctx context.Context, e *testCase) {
	byteLimit := maxQuotaExtension + e.random.Uint64N(8*maxQuotaExtension)
	q := &quotaTestCase{testCase: e, byteLimit: int64(byteLimit)}
	setQuota := func(ctx context.Context, operator *admin.Client) error {
		return operator.SetQuota(ctx, e.path, &admin.QuotaUpdate{Bytes: &byteLimit})
	}
	if !e.runOperatorStep(ctx, setQuota) {
		return
	}
	for _, a := range e.actors {
		tracked := &trackedFile{name: a.name}
		if !e.createFile(ctx, a, tracked, writeFirstByte) {
			return
		}
		e.files = append(e.files, tracked)
		q.requestedBytes.Add(1)
	}
	e.runActors(func(index int, a *actor) {
		tracked := e.files[index]
		a.runStep(ctx, e.path, func(ctx context.Context) error {
			err := a.runSession(ctx, e.directory, tracked.name, os.O_WRONLY, e.newIdentityCheck(tracked), q.extendUntilRefused)
			if errors.Is(err, syscall.EDQUOT) {
				// An accepted write can lose its reservation only if its client is cut off.
				return fmt.Errorf("%w: %w", client.ErrDataLost, err)
			}
			return err
		})
	})
	q.fillRemainder(ctx)
}

func writeFirstByte(ctx context.Context, s *session) error { return s.writeRange(ctx, 0, 1) }

// extendFile writes length bytes at size, sometimes after it has allocated them.
func (s *session) extendFile(ctx context.Context, size, length int64) (isRefused bool, err error) {
	if s.random.IntN(4) > 0 {
		err = s.writeRange(ctx, size, length)
	} else if err = s.allocateRange(ctx, size, length); err == nil {
		return false, s.writeRange(ctx, size, length)
	}
	if errors.Is(err, syscall.EDQUOT) {
		return true, nil
	}
	return false, err
}

func (q *quotaTestCase) extendUntilRefused(ctx context.Context, s *session) error {
	for size := int64(1); ; s.sleepBriefly() {
		s.drawCrash()
		length := s.drawSize(maxQuotaExtension)
		q.requestedBytes.Add(length)
		isRefused, err := s.extendFile(ctx, size, length)
		if isRefused {
			if maxUsage := q.requestedBytes.Add(-length); maxUsage+length <= q.byteLimit {
				q.addQuotaViolation("%d bytes were refused to %s at %v, with a usage of at most %d", length, s.id, model.Now(), maxUsage)
			}
			return nil
		}
		if err == nil && s.random.IntN(4) == 0 {
			err = s.saveWrites(ctx, s.file.SyncContext)
		}
		if size += length; err != nil || size > q.byteLimit {
			return err
		}
	}
}

func (q *quotaTestCase) fillRemainder(ctx context.Context) {
	var usage int64
	a := q.actors[q.random.IntN(len(q.actors))]
	isFinal := true
	for _, tracked := range q.files {
		// A saved overwrite decides the outcome of a dead writer's unsaved writes.
		isFinal = isFinal && q.useFile(ctx, a, tracked, os.O_WRONLY, writeFirstByte) && tracked.history.IsFinal() &&
			q.useFile(ctx, a, tracked, os.O_RDONLY, func(_ context.Context, s *session) error {
				usage += int64(s.file.AttributesAtOpen().Size)
				return nil
			})
	}
	if usage > q.byteLimit {
		q.addQuotaViolation("the files have %d bytes", usage)
		return
	}
	if !isFinal {
		return
	}
	isFull := q.useFile(ctx, a, q.files[0], os.O_WRONLY, func(ctx context.Context, s *session) error {
		size := int64(s.file.AttributesAtOpen().Size)
		remainder := q.byteLimit - usage
		for length := remainder + 1; length >= max(remainder, 1); length-- {
			err := s.allocateRange(ctx, size, length)
			if err != nil && !errors.Is(err, syscall.EDQUOT) {
				return err
			}
			if (err == nil) != (length == remainder) {
				q.addQuotaViolation("with a usage of %d, the allocation of %d bytes by %s returned %v at %v", usage, length, s.id, err, model.Now())
			}
		}
		return nil
	})
	if isFull {
		q.expectedQuotaBytes = q.byteLimit
	}
}

func (q *quotaTestCase) addQuotaViolation(format string, arguments ...any) {
	violation := model.NewViolation(model.CheckQuota, "the limit is %d bytes, but %s", q.byteLimit, fmt.Sprintf(format, arguments...))
	for _, tracked := range q.files {
		tracked.mutex.Lock()
		violation = model.AttachHistory(violation, tracked.history...)
		tracked.mutex.Unlock()
	}
	q.addViolations("", violation)
}

// auditQuotaUsage compares the usage that the operator API reports with the sizes of the files.
func (e *testCase) auditQuotaUsage(ctx context.Context) {
	e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		quotas, err := operator.ListQuotas(ctx)
		if err != nil {
			return err
		}
		switch index := slices.IndexFunc(quotas, func(quota admin.Quota) bool { return string(quota.Path) == e.path }); {
		case index < 0:
			e.addViolations("", model.NewViolation(model.CheckQuota, "the quota is not listed"))
		case quotas[index].IsCounting:
			return errors.New("the quota is counting its files")
		case int64(quotas[index].Usage.Bytes) != e.expectedQuotaBytes:
			e.addViolations("", model.NewViolation(model.CheckQuota, "usage of %d bytes, expected %d", quotas[index].Usage.Bytes, e.expectedQuotaBytes))
		}
		return nil
	})
}
