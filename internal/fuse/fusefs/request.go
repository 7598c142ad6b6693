package fusefs

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const (
	// killPollInterval is how often a blocked request checks whether its caller was killed.
	killPollInterval = 200 * time.Millisecond
	// credentialLifetime is how long a thread's supplementary groups are cached.
	credentialLifetime = time.Second
)

// beginRequest returns a context with the caller's credentials. Call end before replying.
//
// The context ends only if the caller is being killed, as on a hard NFS mount. The
// kernel interrupts a request for every handled signal too, but programs do not
// expect EINTR from a file, and an interrupted change may have taken effect.
func (fs *fileSystem) beginRequest(interrupted <-chan struct{}, header *fuse.InHeader) (ctx context.Context, end func()) {
	ctx, endUncounted := fs.beginUncountedRequest(interrupted, header)
	return ctx, func() {
		fs.replyCount.Add(1)
		endUncounted()
	}
}

// beginUncountedRequest is beginRequest for a request that keeps fs.statAhead valid.
func (fs *fileSystem) beginUncountedRequest(interrupted <-chan struct{}, header *fuse.InHeader) (ctx context.Context, end func()) {
	request := &requestContext{
		Context: fs.credentials.getContext(header.Caller), connection: fs.connection,
		requestID: header.Unique, threadID: header.Pid, interrupted: interrupted,
	}
	return request, request.end
}

// requestContext prepares for a wait at the first call of Done, which precedes
// every wait of the client. A request that needs none costs no timer and no
// change of goroutine.
type requestContext struct {
	context.Context
	connection  kernelConnection
	requestID   uint64
	threadID    uint32
	interrupted <-chan struct{}

	prepareOnce sync.Once
	wait        atomic.Pointer[requestWait]
}

type requestWait struct {
	ctx       context.Context
	cancel    context.CancelFunc
	killTimer *time.Timer
}

func (r *requestContext) Done() <-chan struct{} {
	r.prepareOnce.Do(r.prepareToWait)
	return r.getCurrent().Done()
}

func (r *requestContext) Err() error        { return r.getCurrent().Err() }
func (r *requestContext) Value(key any) any { return r.getCurrent().Value(key) }

func (r *requestContext) getCurrent() context.Context {
	if wait := r.wait.Load(); wait != nil {
		return wait.ctx
	}
	return r.Context
}

func (r *requestContext) prepareToWait() {
	r.connection.PrepareToWait(r.requestID)
	ctx, cancel := context.WithCancel(r.Context)
	r.wait.Store(&requestWait{ctx, cancel, time.AfterFunc(killPollInterval, func() {
		for ctx.Err() == nil && !isBeingKilled(r.threadID, r.interrupted) {
			time.Sleep(killPollInterval)
		}
		cancel()
	})})
}

func (r *requestContext) end() {
	r.prepareOnce.Do(func() {})
	if wait := r.wait.Load(); wait != nil {
		wait.killTimer.Stop()
		wait.cancel()
	}
}

// isBeingKilled reports whether a fatal signal is ending a thread. The kernel turns
// one into a pending SIGKILL. A killed process that is closing its files sends no
// interrupt, but still shows the signal as pending for the whole process.
func isBeingKilled(threadID uint32, interrupted <-chan struct{}) bool {
	status := readThreadStatus(threadID)
	select {
	case <-interrupted:
		if status.hasKillSignal("SigPnd") {
			return true
		}
	default:
	}
	return status.hasKillSignal("ShdPnd")
}

// threadStatus is the content of /proc/ID/status.
type threadStatus string

// readThreadStatus returns an empty status for a kernel request, and for a thread
// that has exited or is outside this PID namespace.
func readThreadStatus(threadID uint32) threadStatus {
	content, _ := os.ReadFile("/proc/" + strconv.FormatUint(uint64(threadID), 10) + "/status")
	return threadStatus(content)
}

func (s threadStatus) getField(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

func (s threadStatus) hasKillSignal(fieldName string) bool {
	mask, err := strconv.ParseUint(s.getField(fieldName), 16, 64)
	return err == nil && mask&(1<<(syscall.SIGKILL-1)) != 0
}

func (s threadStatus) getGroups() (groups []uint32) {
	for field := range strings.FieldsSeq(s.getField("Groups")) {
		if group, err := strconv.ParseUint(field, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// credentialCache holds the credentials of recent callers, because FUSE requests
// lack supplementary groups. A revoked group grants nothing meanwhile: the kernel
// checks permissions first. The zero value is ready for use.
type credentialCache struct {
	generation atomic.Pointer[credentialGeneration]
}

type credentialGeneration struct {
	expiresAt       time.Time
	contextByCaller sync.Map
}

func (c *credentialCache) getContext(caller fuse.Caller) context.Context {
	generation := c.generation.Load()
	if now := time.Now(); generation == nil || now.After(generation.expiresAt) {
		generation = &credentialGeneration{expiresAt: now.Add(credentialLifetime)}
		c.generation.Store(generation)
	}
	if caller.Uid == 0 {
		// Groups add nothing to the rights of root, so its threads share an entry.
		caller.Pid = 0
	}
	if cached, found := generation.contextByCaller.Load(caller); found {
		return cached.(context.Context)
	}
	credentials := client.Credentials{UID: caller.Uid, GID: caller.Gid, Groups: readThreadStatus(caller.Pid).getGroups()}
	ctx := client.WithCredentials(context.Background(), credentials)
	generation.contextByCaller.Store(caller, ctx)
	return ctx
}
