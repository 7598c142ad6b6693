package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// credentialLifetime is how long a thread's supplementary groups and capabilities are cached.
const credentialLifetime = time.Second

// callerContext is a context with a caller's credentials.
type callerContext struct {
	context.Context
	fsclient.Credentials
	capabilities *capability.Set
	// hasHiddenGroups means that the mount cannot read the status of the caller, as outside its PID namespace.
	hasHiddenGroups bool
}

// credentialCache holds the credentials of recent callers, because FUSE requests
// lack supplementary groups and capabilities. A revoked one grants nothing meanwhile: the
// kernel checks permissions first. RefreshCredentials finds a new one.
type credentialCache struct {
	client *fsclient.Client
	// flags apply to every caller.
	flags      rpc.CallerFlags
	generation atomic.Pointer[credentialGeneration]
}

type credentialGeneration struct {
	expiresAt       time.Time
	contextByCaller sync.Map
}

func (c *credentialCache) getGeneration() *credentialGeneration {
	generation := c.generation.Load()
	if now := time.Now(); generation == nil || now.After(generation.expiresAt) {
		generation = &credentialGeneration{expiresAt: now.Add(credentialLifetime)}
		c.generation.Store(generation)
	}
	return generation
}

func (c *credentialCache) getContext(caller fuse.Caller) *callerContext {
	generation := c.getGeneration()
	if cached, found := generation.contextByCaller.Load(caller); found {
		return cached.(*callerContext)
	}
	ctx := c.readContext(caller)
	generation.contextByCaller.Store(caller, ctx)
	return ctx
}

func (c *credentialCache) readContext(caller fuse.Caller) *callerContext {
	status := readThreadStatus(caller.Pid)
	credentials := fsclient.Credentials{UID: caller.Uid, GID: caller.Gid, Groups: status.getGroups()}
	var capabilities *capability.Set
	if caller.Uid == 0 {
		// Its groups matter only under root squash, which ignores group 0.
		credentials.Groups = slices.DeleteFunc(credentials.Groups, func(group uint32) bool { return group == 0 })
	} else {
		capabilities = readNamespaceCapabilities(caller.Pid, status)
	}
	ctx := fsclient.WithCredentials(context.Background(), credentials)
	if capabilities != nil {
		ctx = c.client.WithCapabilities(ctx, uint64(capabilities.Mask), capabilities.Users, capabilities.Groups)
	}
	flags, hasHiddenGroups := c.flags, status == "" && caller.Uid != 0
	if hasHiddenGroups {
		flags |= rpc.HasHiddenGroups
	}
	return &callerContext{c.client.WithCallerFlags(ctx, flags), credentials, capabilities, hasHiddenGroups}
}

// needsKernelCheck reports whether a CREATE may have been refused only because the file
// exists. The kernel has not checked its permissions then, so no hidden group counts.
func (fs *fileSystem) needsKernelCheck(ctx context.Context, header *fuse.InHeader, name string) bool {
	return fs.credentials.getContext(header.Caller).hasHiddenGroups && fs.lookUpFileID(ctx, entryName{header.NodeId, name}) != 0
}

var _ fusedevice.CredentialRefresher = (*fileSystem)(nil)

// RefreshCredentials implements fusedevice.CredentialRefresher.
func (fs *fileSystem) RefreshCredentials(caller fuse.Caller) (hasChanged bool) {
	current := fs.credentials.readContext(caller)
	value, _ := fs.credentials.getGeneration().contextByCaller.Swap(caller, current)
	// Without an entry, the credentials of the request have expired since, and may differ.
	previous, found := value.(*callerContext)
	return !found || previous.hasHiddenGroups != current.hasHiddenGroups ||
		!slices.Equal(previous.Groups, current.Groups) || !previous.capabilities.Equal(current.capabilities)
}
