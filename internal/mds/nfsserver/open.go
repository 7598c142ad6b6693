package nfsserver

import (
	"encoding/binary"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/namecache"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// delegationPreferenceBits are the bits of a share access that ask for a
	// delegation or for a signal that one is available.
	delegationPreferenceBits = nfs4.ShareAccessDelegationMask | 0x30000
	// maxOpenAttemptCount limits the attempts of an OPEN whose name keeps
	// being removed or replaced.
	maxOpenAttemptCount = 16
)

// errNameChanged means that a file lost its name during an OPEN.
var errNameChanged = errors.New("name was removed during OPEN")

// opening is one OPEN in progress (RFC 8881 section 18.16).
type opening struct {
	*compound
	args    *nfs4.OpenArgs
	request openstate.OpenRequest
	result  *nfs4.OpenResult
	// isReopen means that openstate.Table.RequestReopen has caused the OPEN.
	isReopen         bool
	precedingRefusal *namecache.RefusalRound
	// hasOutdatedPages is the result of refuseOutdatedPages.
	hasOutdatedPages bool
}

func decodeShares(access nfs4.ShareAccess, deny nfs4.ShareDeny) (openstate.Share, openstate.Share, error) {
	access &^= delegationPreferenceBits | nfs4.ShareAccessAsOwner | nfs4.ShareAccessPush | nfs4.ShareAccessExecute | nfs4.ShareAccessAppend
	if access == 0 || access > nfs4.ShareAccessBoth || deny > nfs4.ShareDenyBoth {
		return 0, 0, nfs4.ErrInval
	}
	return openstate.Share(access), openstate.Share(deny), nil
}

func (c *compound) openFile(args *nfs4.OpenArgs) (*nfs4.OpenResult, error) {
	current, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	o := opening{compound: c, args: args, result: newOpenResult(args)}
	o.request = openstate.OpenRequest{Client: c.client, UID: c.principal, Owner: args.Owner.Owner, IsReclaim: args.Claim == nfs4.ClaimPrevious}
	o.request.SubtreePath, o.request.MayNeedRoot = c.peer.access.Path, c.mayUseRootRights()
	o.request.IsExecution = args.ShareAccess&nfs4.ShareAccessExecute != 0
	o.request.HasUniqueOwner = c.profile == clientstate.NativeProfile
	o.request.IsAppender = args.ShareAccess&nfs4.ShareAccessAppend != 0
	o.request.ReceivesPushes = args.ShareAccess&nfs4.ShareAccessPush != 0
	o.request.MayMissPushReceiver = c.hasInheritedPushLease()
	if o.request.ReceivesPushes && c.hasRequest {
		c.sessions.RecordPushReceiver(&c.request)
	}
	if o.request.Access, o.request.Deny, err = decodeShares(args.ShareAccess, args.ShareDeny); err != nil {
		return nil, err
	}
	isLinuxWrite := o.request.Access&openstate.ShareWrite != 0 && c.profile.Has(clientstate.CachesNames)
	if isLinuxWrite {
		o.precedingRefusal = c.nameHistory.TakePrecedingRefusal(c.client)
	}
	if err := c.checkGrace(o.request.IsReclaim); err != nil {
		c.view.IncludePendingChanges()
		return nil, err
	}
	if o.request.Deny != 0 && c.getLateReclaimer(o.request.IsReclaim) != 0 {
		return nil, nfs4.ErrReclaimBad // Other clients may have opened the file since the expiry.
	}
	switch args.Claim {
	case nfs4.ClaimNull:
		if err = o.openByName(current); isLinuxWrite {
			o.recordNamedOpen(err)
		}
	case nfs4.ClaimFH, nfs4.ClaimPrevious:
		err = o.openByHandle(current)
	case nfs4.ClaimDelegateCurrent, nfs4.ClaimDelegateCurrentFH:
		err = nfs4.ErrBadStateID // No delegation is ever granted.
	default:
		err = nfs4.ErrNotSupp
	}
	if err != nil {
		c.view.IncludePendingChanges()
		return nil, err
	}
	if o.request.IsReclaim && o.request.Access&openstate.ShareWrite != 0 && args.ShareAccess&nfs4.ShareAccessUnsavedWrites != 0 {
		c.layouts.RecordUnsavedWrites(c.client, o.request.File)
	}
	o.recordAcceptedOpen(current)
	c.setCurrentFile(o.request.File)
	c.current.stateID = o.result.StateID
	c.current.openCause = o.getCause()
	return o.result, nil
}

func (o *opening) getCause() openCause {
	switch {
	case o.isReopen:
		return openedOnRequest
	case o.request.IsReclaim || o.request.IsRecovery:
		return openedOtherwise
	case o.request.IsCreator:
		return openedByCreation
	}
	return openedByCall
}

// newOpenResult returns a result that declines any delegation. It promises to
// preserve unlinked files, so that Linux does not rename them to .nfsXXXX.
func newOpenResult(args *nfs4.OpenArgs) *nfs4.OpenResult {
	result := &nfs4.OpenResult{
		Flags:          nfs4.OpenResultPOSIXLocks | nfs4.OpenResultPreserveUnlinked | nfs4.OpenResultMayNotifyLock,
		DelegationType: nfs4.DelegationNoneExtended,
	}
	switch args.ShareAccess & nfs4.ShareAccessDelegationMask {
	case 0:
		result.DelegationType = nfs4.DelegationNone
	case nfs4.ShareAccessNoDelegation:
		result.NoDelegationReason = nfs4.NoDelegationNotRequested
	case nfs4.ShareAccessCancelDelegation:
		result.NoDelegationReason = nfs4.NoDelegationCancelled
	default:
		result.NoDelegationReason = nfs4.NoDelegationUnsupportedType
	}
	return result
}

// openByHandle ignores the caller's permissions in a reclaim or a reopen: the mode may have changed
// since the file was opened, and that does not affect an open file.
func (o *opening) openByHandle(file object.FileID) error {
	if o.args.Create {
		return nfs4.ErrInval
	}
	inode, err := o.view.GetInode(file)
	if err != nil {
		return err
	}
	// A restored open skips the permission check, so the caller's identity says nothing about its rights.
	o.request.MayNeedRoot = o.request.MayNeedRoot || o.peer.access.TrustsRoot && o.request.IsReclaim && o.request.Access&^getUnprivilegedAccess(&inode) != 0 &&
		o.request.Access&^o.opens.GetRecordedUserAccess(o.client, file, o.principal) != 0
	o.request.IsRecovery = !o.request.IsReclaim && o.isCachedByLinux(&inode) && !o.isSystemCall()
	o.request.WasRelayed = (o.request.IsReclaim || o.request.IsRecovery) && o.isCachedByLinux(&inode) && o.opens.HadRelayedWrites(file, o.sessions.GetOwnerID(o.client))
	if o.isReopen = o.request.IsRecovery && o.opens.IsRequestedReopen(o.request, file); o.isReopen {
		return o.registerOpen(file, nil)
	}
	if !o.request.IsReclaim {
		restoresExpiredOpen := o.profile.Has(clientstate.RecoversLazily) && o.isStateRecovery() &&
			o.opens.HasExpiredOpenByOwner(file, o.sessions.GetOwnerID(o.client))
		if !restoresExpiredOpen && o.isCachedNameStale(&inode) {
			o.recordRefusedOpen(file)
			return nfs4.ErrStale
		}
		err = o.checkOpenable(&inode)
		if errors.Is(err, syscall.EACCES) && (restoresExpiredOpen || o.args.ShareAccess&nfs4.ShareAccessAsOwner != 0) && o.mayRestoreOpen(&inode) {
			err = nil
		}
	} else if err = checkRegularFile(&inode); err == nil {
		err = o.checkReclaimPermission(&inode, o.request.Access)
	}
	if err == nil {
		err = o.registerOpen(file, nil)
	}
	if err == nil && o.request.IsReclaim && o.request.Access&openstate.ShareWrite != 0 {
		o.layouts.ReclaimOpen(o.client, file)
		if o.skipsFlushInRecovery() && o.mayKeepDirtyPages(o.client, file) {
			o.layouts.RecordReconnect(o.client, file)
		}
	}
	return err
}

// mayRestoreOpen reports whether the caller may replace a lost open whatever the mode of inode: it has
// had that open, or is the owner, who could change the mode.
func (o *opening) mayRestoreOpen(inode *namespace.Inode) bool {
	getExpiredAccess := func(trustsRoot bool) openstate.Share {
		return o.opens.GetExpiredAccess(inode.ID, o.sessions.GetOwnerID(o.client), o.principal, trustsRoot)
	}
	if o.credentials.UID == inode.UID || o.request.Access&^getExpiredAccess(false) == 0 {
		return true
	}
	o.request.MayNeedRoot = true
	return o.peer.access.TrustsRoot && o.request.Access&^getExpiredAccess(true) == 0
}

// getVerifier returns the verifier to store for an exclusive create. That of Linux holds only
// its uptime and a process ID, which can be equal on two hosts, so it is combined with the host's identity.
func (o *opening) getVerifier() *[8]byte {
	verifier := [8]byte(o.args.Verifier)
	if o.hasRequest && o.profile.Has(clientstate.HasWeakCreateVerifier) {
		binary.BigEndian.PutUint64(verifier[:], binary.BigEndian.Uint64(verifier[:])^o.compound.request.ComputeIdentityHash())
	}
	return &verifier
}

func (o *opening) openByName(directory object.FileID) error {
	if err := checkName(o.args.Name); err != nil {
		return err
	}
	if !o.resumesCreate() && o.isCachedPathStale(directory, namecache.RefusalByName) {
		o.nameHistory.RecordRefusedName(o.startTime, o.client, namespace.Location{Directory: directory, Name: o.args.Name})
		return nfs4.ErrStale
	}
	attempt := o.openExisting
	if o.args.Create {
		attempt = o.createOrOpen
	}
	for range maxOpenAttemptCount {
		if err := attempt(directory); !errors.Is(err, errNameChanged) {
			return err
		}
	}
	return nfs4.ErrDelay
}

func (o *opening) openExisting(directory object.FileID) error {
	inode, err := o.lookUpFile(directory)
	if err != nil {
		return err
	}
	if err := o.checkOpenable(&inode); err != nil {
		return err
	}
	return o.registerNamedOpen(inode.ID, nil)
}

func (o *opening) createOrOpen(directory object.FileID) error {
	var verifier *[8]byte
	switch o.args.CreateMode {
	case nfs4.CreateExclusive:
		return nfs4.ErrInval // A pNFS server must refuse it (RFC 8881 section 18.16.3).
	case nfs4.CreateExclusive41:
		verifier = o.getVerifier()
	}
	var size *uint64
	if o.args.Attributes.Mask.Has(nfs4.AttrSize) {
		size = &o.args.Attributes.Size
	}
	if isResumed, err := o.resumeInterruptedCreate(size); isResumed {
		return err
	}
	inode, change, attributesSet, err := o.createRegularFile(directory, o.args.Name, &o.args.Attributes, verifier)
	if err == nil {
		o.result.ChangeInfo, o.result.AttributesSet, o.request.IsCreator = change, attributesSet, true
		if err = o.registerCreator(&inode, size); errors.Is(err, errNameChanged) {
			// The creation has taken effect, so it must not be repeated.
			return o.openReplacement(inode.ID, size)
		}
		return err
	}
	if !errors.Is(err, syscall.EEXIST) || o.args.CreateMode == nfs4.CreateGuarded {
		return err
	}

	switch inode, err = o.lookUpFile(directory); {
	case errors.Is(err, syscall.ENOENT):
		return errNameChanged
	case err != nil:
		return err
	case verifier == nil:
	case inode.HasVerifier && inode.Verifier == *verifier && (o.credentials.UID == inode.UID || o.credentials.UID == 0):
		// This is a retry of the exclusive creation, possibly after a restart. It skips
		// the permission check, and the verifiers of two users can be equal.
		o.result.AttributesSet = o.args.Attributes.Mask
		return o.registerCreator(&inode, size)
	default:
		return nfs4.ErrExist
	}

	// The kernel of a mount has checked only the directory, because it expected a new file.
	o.credentials.HiddenGroups = namespace.NoHiddenGroups
	// An unchecked creation of an existing file applies only a size of 0.
	if err := o.checkOpenable(&inode); err != nil {
		return err
	}
	if size == nil || *size != 0 {
		return o.registerNamedOpen(inode.ID, nil)
	}
	if err := checkDataPermission(o.credentials, &inode, openstate.ShareWrite, false); err != nil {
		return err
	}
	o.result.AttributesSet = nfs4.NewBitmap(nfs4.AttrSize)
	return o.registerNamedOpen(inode.ID, size)
}

// lookUpFile also reports the directory as unchanged.
func (o *opening) lookUpFile(directory object.FileID) (namespace.Inode, error) {
	parent, err := o.namespace.GetInode(directory)
	if err != nil {
		return namespace.Inode{}, err
	}
	o.result.ChangeInfo = nfs4.ChangeInfo{Atomic: true, Before: parent.Change, After: parent.Change}
	return o.lookUpName(directory, o.args.Name)
}

// checkOpenable answers NFS4ERR_SYMLINK for special files too. That is the
// status after which Linux looks the name up, and opens a FIFO by itself.
func (o *opening) checkOpenable(inode *namespace.Inode) error {
	switch err := checkRegularFile(inode); {
	case errors.Is(err, nfs4.ErrWrongType):
		return nfs4.ErrSymlink
	case err != nil:
		return err
	}
	return checkDataPermission(o.credentials, inode, o.request.Access, o.request.IsExecution || o.hidesExecutions())
}

// registerCreator opens a file for its creator, whatever its mode.
func (o *opening) registerCreator(inode *namespace.Inode, size *uint64) error {
	if size != nil && *size <= inode.Size {
		size = nil
	}
	return o.registerNamedOpen(inode.ID, size)
}

func (o *opening) registerNamedOpen(file object.FileID, size *uint64) error {
	err := o.registerOpen(file, size)
	if nfs4.ToStatus(err) == nfs4.ErrStale {
		return errNameChanged
	}
	return err
}

// registerOpen sets the size, if there is one, and then records the open.
func (o *opening) registerOpen(file object.FileID, size *uint64) (err error) {
	o.request.File = file
	if size != nil {
		writeRequest := o.request
		writeRequest.Access |= openstate.ShareWrite
		if err := o.retryBusyProgram(func() error { return o.opens.CheckOpen(writeRequest) }); err != nil {
			return err
		}
		if err := o.setAttributes(file, size, namespace.Attributes{HasWriteOpen: true}); err != nil {
			return err
		}
	} else if o.request.Access&openstate.ShareWrite != 0 && !o.request.IsCreator && o.profile.Has(clientstate.CachesAttributes) && o.isSystemCall() {
		if err := o.layouts.FinalizeSize(o.ctx, o.client, file); err != nil {
			return err
		}
		if err := o.awaitAttributesOfRelayedOpen(file); err != nil {
			return err
		}
	}
	// The reads themselves may come from the client's cache.
	o.request.ReadStartTime = o.getReadStartTime()
	if o.request.Access&openstate.ShareRead != 0 && !o.request.IsReclaim && !o.request.IsCreator {
		if err := o.recordAccess(file); err != nil {
			return err
		}
	}
	err = o.retryBusyProgram(func() (err error) {
		o.result.StateID, err = o.opens.Open(o.request)
		return err
	})
	if err == nil {
		o.invalidateForOpen(&o.request)
		o.recordRights(file)
	}
	isNewReader := o.request.Access&openstate.ShareRead != 0 && !o.request.IsReclaim && !o.request.IsCreator
	if err == nil && isNewReader && o.opens.HasOtherReadWriter(o.client, file) {
		o.result.Flags |= nfs4.OpenResultUpdatedRemotely
	}
	if err == nil && isNewReader && o.watch.isActive && o.namespace.IsInQuota(file) {
		o.result.Flags |= nfs4.OpenResultInQuota
	}
	return err
}

func (c *compound) downgradeOpen(args *nfs4.OpenDowngradeArgs) (*nfs4.OpenDowngradeResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	access, deny, err := decodeShares(args.ShareAccess, args.ShareDeny)
	if err != nil {
		return nil, err
	}
	c.current.stateID, err = c.opens.Downgrade(c.client, file, c.resolveStateID(args.StateID), access, deny)
	return &nfs4.OpenDowngradeResult{StateID: c.current.stateID}, err
}

func (c *compound) closeFile(args *nfs4.CloseArgs) (*nfs4.CloseResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	err = c.opens.Close(c.client, file, c.resolveStateID(args.StateID))
	c.current.stateID = nfs4.InvalidStateID
	return &nfs4.CloseResult{StateID: nfs4.InvalidStateID}, err
}

// ReleaseUnlinkedFile deletes a file that has lost its last link, unless it is open.
func (s *Server) ReleaseUnlinkedFile(file object.FileID) {
	s.logFailure("release unlinked file", s.opens.ReleaseUnlinkedFile(file))
}
