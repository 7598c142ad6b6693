package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// linuxDescriptor is a file that a Linux host has open.
type linuxDescriptor struct {
	*testClient
	testOpen
	access      nfs4.ShareAccess
	lockStateID nfs4.StateID
}

func (c *testClient) openAsLinux(file object.FileID, access nfs4.ShareAccess) *linuxDescriptor {
	d := &linuxDescriptor{testClient: c, testOpen: testOpen{file: file}, access: access}
	d.sendOpen(nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMDSThreshold))
	return d
}

func (d *linuxDescriptor) sendOpen(mask nfs4.Bitmap) {
	var result nfs4.OpenResult
	d.mustCall(putFile(d.file), newOperation(&nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: d.access}, &result),
		newOperation(&nfs4.GetAttrArgs{Mask: mask}, new(nfs4.GetAttrResult)))
	d.stateID = result.StateID
}

func (d *linuxDescriptor) reopenFile() { d.sendOpen(nfs4.NewBitmap(nfs4.AttrSize)) }

func (d *linuxDescriptor) requestLock() nfs4.Status {
	result, status := d.tryLock(d.testOpen, nfs4.LockArgs{Type: nfs4.LockWrite, Length: nfs4.LengthToEOF})
	d.lockStateID = result.StateID
	return status
}

func (d *linuxDescriptor) unlockFile() {
	d.mustCall(putFile(d.file), newOperation(&nfs4.UnlockArgs{StateID: d.lockStateID, Length: nfs4.LengthToEOF}, new(nfs4.UnlockResult)))
}

// countReopens takes and releases the lock, and returns the number of reopens that this has needed.
func (d *linuxDescriptor) countReopens() (reopenCount int) {
	const maxReopenCount = 10
	status := d.requestLock()
	for ; status == nfs4.ErrBadStateID && reopenCount < maxReopenCount; status = d.requestLock() {
		d.reopenFile()
		reopenCount++
	}
	d.requireOK(status)
	d.unlockFile()
	return reopenCount
}

func (c *testClient) trySetSize(opened testOpen, size uint64) nfs4.Status {
	args := &nfs4.SetAttrArgs{StateID: opened.stateID, Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrSize), Size: size}}
	return c.call(putFile(opened.file), newOperation(args, new(nfs4.SetAttrResult)))
}

func (c *testClient) setSize(opened testOpen, size uint64) { c.requireOK(c.trySetSize(opened, size)) }

// sharedLog is a file of 10 bytes that a Linux host and another client have open for writing.
type sharedLog struct {
	server  *testServer
	linux   *linuxDescriptor
	writer  *testClient
	written testOpen
}

func openSharedLog(t *testing.T) *sharedLog {
	log := &sharedLog{server: newTestServer(t)}
	log.server.access.DeclaresLinuxSync = true
	log.writer = log.server.connect("writer")
	log.written = log.writer.createFile("log")
	log.writer.setSize(log.written, 10)
	log.linux = log.server.connect("Linux NFSv4.2 host").openAsLinux(log.written.file, nfs4.ShareAccessBoth)
	return log
}

// openOtherFile returns a new file of 10 bytes that only the Linux host has open, and writes under layouts.
func (l *sharedLog) openOtherFile(name string, access nfs4.ShareAccess) *linuxDescriptor {
	created := l.writer.createFile(name)
	l.writer.setSize(created, 10)
	l.writer.closeFile(created)
	if access == nfs4.ShareAccessBoth {
		l.linux.openAsLinux(created.file, nfs4.ShareAccessWrite) // A first descriptor with O_RDWR would be relayed.
	}
	return l.linux.openAsLinux(created.file, access)
}

func TestSizeRefreshDelaysNoFileWhoseFirstDescriptorIsMappable(t *testing.T) {
	log := openSharedLog(t)
	created := log.writer.createFile("mapped")
	log.writer.setSize(created, 10)
	log.writer.closeFile(created)
	for _, access := range []nfs4.ShareAccess{nfs4.ShareAccessBoth, nfs4.ShareAccessWrite} {
		var result nfs4.GetAttrResult
		log.linux.mustCall(putFile(created.file), newOperation(&nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: access}, new(nfs4.OpenResult)),
			newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMDSThreshold)}, &result))
		require.True(t, result.Attributes.HasUnknown(), "the reply has no mdsthreshold, which a client cannot decode")
	}
	log.writer.setSize(log.written, 20)
	require.Equal(t, 1, log.linux.countReopens())
	require.Equal(t, nfs4.OK, log.writer.getOpenStatus(created.file, nfs4.ClaimFH, nfs4.ShareAccessBoth, 0))
}

func TestLinuxHostReopensBeforeALockOnlyIfItsSizeIsOutdated(t *testing.T) {
	for _, test := range []struct {
		name                string
		change              func(*sharedLog)
		expectedReopenCount int
	}{
		{"no change", func(*sharedLog) {}, 0},
		{"overwrite", func(l *sharedLog) { l.writer.setSize(l.written, 10) }, 0},
		{"extension", func(l *sharedLog) { l.writer.setSize(l.written, 20) }, 1},
		{"truncate and extension to the same size", func(l *sharedLog) {
			l.writer.setSize(l.written, 0)
			l.writer.setSize(l.written, 10)
		}, 1},
		{"extension before another process's open", func(l *sharedLog) {
			l.writer.setSize(l.written, 20)
			l.linux = l.linux.openAsLinux(l.written.file, nfs4.ShareAccessBoth)
		}, 1},
		{"extension by the only writer", func(l *sharedLog) {
			l.linux = l.openOtherFile("own", nfs4.ShareAccessBoth)
			l.linux.setSize(l.linux.testOpen, 20)
		}, 0},
		{"extension without an open", func(l *sharedLog) {
			l.linux = l.openOtherFile("own", nfs4.ShareAccessBoth)
			l.writer.setSize(testOpen{file: l.linux.file}, 20)
		}, 1},
		{"restart", func(l *sharedLog) {
			l.server.restart()
			l.linux.reconnect()
			l.linux.testOpen = l.linux.reclaimOpen(l.linux.file)
			l.linux.completeReclaim()
		}, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			log := openSharedLog(t)
			test.change(log)
			require.Equal(t, test.expectedReopenCount, log.linux.countReopens())
			require.Zero(t, log.linux.countReopens(), "second lock")
		})
	}
}

func TestReadUnderALockNeedsNoFurtherReopenAfterATruncate(t *testing.T) {
	log := openSharedLog(t)
	file := putFile(log.linux.file)
	log.linux.mustCall(file, newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize)}, new(nfs4.GetAttrResult)))
	log.writer.setSize(log.written, 5)
	require.Equal(t, 2, log.linux.countReopens(), "the reply to the GETATTR can make the host discard the first reopen")
	log.linux.mustCall(file, newReadOperation(log.linux.stateID, 1))
}

func TestLockIsReservedDuringASizeRefresh(t *testing.T) {
	log := openSharedLog(t)
	log.writer.setSize(log.written, 20)
	require.Equal(t, nfs4.ErrBadStateID, log.linux.requestLock())
	require.Equal(t, nfs4.ErrDenied, log.writer.getLockStatus(log.written, nfs4.LockWrite, 0, 1))
	log.linux.reopenFile()
	log.writer.setSize(log.written, 30)
	require.Equal(t, nfs4.OK, log.linux.requestLock(), "a writer without a lock must not prolong the refresh")
	log.linux.unlockFile()

	require.Equal(t, nfs4.ErrBadStateID, log.linux.requestLock())
	log.linux.closeFile(log.linux.testOpen)
	require.Equal(t, nfs4.OK, log.writer.getLockStatus(log.written, nfs4.LockWrite, 0, 1))
}

func TestRenameWaitsForASizeRefresh(t *testing.T) {
	log := openSharedLog(t)
	renameLog := func() nfs4.Status {
		return log.linux.call(putFile(namespace.RootID), newOperation(&nfs4.SaveFHArgs{}, nil),
			newOperation(&nfs4.RenameArgs{OldName: "log", NewName: "rotated"}, new(nfs4.RenameResult)))
	}
	log.writer.setSize(log.written, 20)
	// The refusal lasts only for a second after each LOCK.
	require.Eventually(t, func() bool {
		return log.linux.requestLock() == nfs4.ErrBadStateID && renameLog() == nfs4.ErrRetryUncachedRep
	}, 10*time.Second, time.Millisecond)
	log.linux.countReopens()
	require.NotEqual(t, nfs4.ErrRetryUncachedRep, renameLog())
}

func TestSizeRefreshDelaysOnlyFilesThatAnExitCanLeaveDirty(t *testing.T) {
	log := openSharedLog(t)
	mapped, writeOnly := log.openOtherFile("mapped", nfs4.ShareAccessBoth), log.openOtherFile("write-only", nfs4.ShareAccessWrite)
	unlockedDuring, unlockedAfter := log.openOtherFile("during", nfs4.ShareAccessBoth), log.openOtherFile("after", nfs4.ShareAccessBoth)
	require.Equal(t, nfs4.OK, unlockedDuring.requestLock())
	require.Equal(t, nfs4.OK, unlockedAfter.requestLock())
	log.writer.setSize(log.written, 20)
	require.Equal(t, nfs4.ErrBadStateID, log.linux.requestLock())
	unlockedDuring.unlockFile()
	log.linux.countReopens()
	unlockedAfter.unlockFile()

	getOpenStatus := func(d *linuxDescriptor) nfs4.Status {
		return log.writer.getOpenStatus(d.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0)
	}
	for _, written := range []*linuxDescriptor{mapped, writeOnly} {
		require.Equal(t, nfs4.ErrDelay, log.writer.trySetSize(testOpen{file: written.file}, 0))
	}
	require.Equal(t, nfs4.ErrDelay, log.writer.getOpenStatus(mapped.file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0))
	require.Equal(t, nfs4.OK, log.writer.getOpenStatus(writeOnly.file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0), "a guard delays its overwrites instead")
	for _, clean := range []*linuxDescriptor{log.linux, writeOnly} {
		require.Equal(t, nfs4.OK, getOpenStatus(clean))
	}
	for _, dirty := range []*linuxDescriptor{mapped, unlockedDuring, unlockedAfter} {
		require.Equal(t, nfs4.ErrDelay, getOpenStatus(dirty))
		dirty.closeFile(dirty.testOpen)
		require.Equal(t, nfs4.OK, getOpenStatus(dirty))
	}
}

func TestSizeRefreshDelaysFileThatWasUnlockedBeforeIt(t *testing.T) {
	for _, test := range []struct {
		name       string
		isDeclared bool
		access     nfs4.ShareAccess
		expected   nfs4.Status
	}{
		{"mapping", true, nfs4.ShareAccessBoth, nfs4.ErrDelay},
		{"write with sync", true, nfs4.ShareAccessWrite, nfs4.OK},
		{"write of a withdrawn host", false, nfs4.ShareAccessWrite, nfs4.ErrDelay},
	} {
		t.Run(test.name, func(t *testing.T) {
			log := openSharedLog(t)
			unlocked := log.openOtherFile("unlocked", test.access)
			unlocked.countReopens()
			log.server.access.DeclaresLinuxSync = test.isDeclared
			log.linux.dial()
			log.writer.setSize(log.written, 20)
			require.Equal(t, 1, log.linux.countReopens())
			require.Equal(t, test.expected, log.writer.getOpenStatus(unlocked.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
			unlocked.countReopens()
			require.Equal(t, nfs4.OK, log.writer.getOpenStatus(unlocked.file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0), "a lock flushes the file")
		})
	}
}
