package ds

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// rememberedWriteCount is the least number of recent writes whose retransmissions are recognized.
	rememberedWriteCount = 32768
	// rememberedObjectCount is the least number of recently written objects whose newest connection is known.
	rememberedObjectCount = 16384
	objectLockCount       = 1024
	// rememberedConnectionCount is the least number of recent connections of Linux hosts whose predecessors are recognized.
	rememberedConnectionCount = 16384
	// callBlockSize is the highest number of calls that Linux has in progress on one connection.
	callBlockSize = 1 << 16
)

var errConnectionAbandoned = errors.New("client has closed the connection")

// writeFilter keeps an old WRITE from overwriting a newer one that has the same
// filehandle, where epochs cannot (RFC 1813 section 4.5). Its rules:
//
//  1. A WRITE that repeats the XID and the arguments of a recent one is
//     acknowledged, but not applied again.
//  2. A WRITE is dropped if its connection has ended.
//  3. A WRITE is dropped if a newer connection has written the object and the
//     kernel knows that the client closed the WRITE's connection.
//  4. A WRITE of a Linux host is dropped, and its connection closed, if a newer
//     connection of that host has continued its call numbers. Only Linux retransmits.
//
// A lock for each object makes these checks atomic with the write.
type writeFilter struct {
	seed                 maphash.Seed
	objectLocks          [objectLockCount]sync.Mutex
	appliedWrites        *recentMap[writeFingerprint, struct{}]
	newestSerialByObject *recentMap[object.ID, uint64]
	// linuxSerials is the set of connections that have carried a WRITE of a Linux host.
	linuxSerials *recentMap[uint64, struct{}]
	// successorSerialByBlock has the blocks around the first such WRITE of each connection.
	successorSerialByBlock *recentMap[callBlock, uint64]
}

func newWriteFilter() *writeFilter {
	return &writeFilter{
		seed:                   maphash.MakeSeed(),
		appliedWrites:          newRecentMap[writeFingerprint, struct{}](rememberedWriteCount),
		newestSerialByObject:   newRecentMap[object.ID, uint64](rememberedObjectCount),
		linuxSerials:           newRecentMap[uint64, struct{}](rememberedConnectionCount),
		successorSerialByBlock: newRecentMap[callBlock, uint64](3 * rememberedConnectionCount),
	}
}

// writeFingerprint is equal for a WRITE and its retransmissions. A false match
// needs equal XIDs and a collision of the 64-bit hash.
type writeFingerprint struct {
	xid           uint32
	argumentsHash uint64
}

// writeCall identifies one WRITE.
type writeCall struct {
	transport net.Conn
	// connectionSerial orders connections by the time of their acceptance.
	connectionSerial uint64
	xid              uint32
	// arguments is the encoded filehandle, offset and data. XIDs alone do not
	// identify a call, because each connection of a client has its own sequence.
	arguments   []byte
	object      object.ID
	isFromLinux bool
}

// callBlock identifies callBlockSize consecutive call numbers of one host.
type callBlock struct {
	host  netip.Addr
	index uint16
}

// isSuperseded applies rule 4 to call. Linux keeps its call numbers when it reconnects.
func (f *writeFilter) isSuperseded(call writeCall) bool {
	peer, isTCP := call.transport.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return false
	}
	block := callBlock{peer.AddrPort().Addr(), uint16(getCallNumber(call.xid) / callBlockSize)}
	if successorSerial, _ := f.successorSerialByBlock.loadValue(block); successorSerial > call.connectionSerial {
		return true
	}
	if isKnown := f.linuxSerials.storeValue(call.connectionSerial, struct{}{}); !isKnown {
		for _, index := range []uint16{block.index - 1, block.index, block.index + 1} {
			f.successorSerialByBlock.storeValue(callBlock{block.host, index}, call.connectionSerial)
		}
	}
	return false
}

// filterWrite calls write unless call is a duplicate or abandoned. ctx ends with the connection.
func (f *writeFilter) filterWrite(ctx context.Context, call writeCall, write func() error) (isDuplicate bool, err error) {
	key := call.computeFingerprint()
	lock := f.getLock(call.object)
	lock.Lock()
	defer lock.Unlock()
	return f.applyRules(ctx, call, key, write)
}

// tryWrite is filterWrite without a wait for the lock. It reports whether write has succeeded.
func (f *writeFilter) tryWrite(ctx context.Context, call writeCall, write func() error) bool {
	lock := f.getLock(call.object)
	if !lock.TryLock() {
		return false
	}
	defer lock.Unlock()
	isDuplicate, err := f.applyRules(ctx, call, call.computeFingerprint(), write)
	return err == nil && !isDuplicate
}

func (c writeCall) computeFingerprint() writeFingerprint {
	return writeFingerprint{xid: c.xid, argumentsHash: xxh3.Hash(c.arguments)}
}

func (f *writeFilter) getLock(id object.ID) *sync.Mutex {
	return &f.objectLocks[maphash.Comparable(f.seed, id)%objectLockCount]
}

// applyRules requires the lock of the object.
func (f *writeFilter) applyRules(ctx context.Context, call writeCall, key writeFingerprint, write func() error) (isDuplicate bool, err error) {
	if call.isFromLinux && f.isSuperseded(call) {
		_ = call.transport.Close() // A host that still uses the connection must reconnect and retransmit.
		return false, errConnectionAbandoned
	}
	if _, isDuplicate := f.appliedWrites.loadValue(key); isDuplicate {
		return true, nil
	}
	newestSerial, _ := f.newestSerialByObject.loadValue(call.object)
	if ctx.Err() != nil || (call.connectionSerial < newestSerial && isClosedByPeer(call.transport)) {
		return false, errConnectionAbandoned
	}
	if err := write(); err != nil {
		return false, err
	}
	f.appliedWrites.storeValue(key, struct{}{})
	f.newestSerialByObject.storeValue(call.object, max(newestSerial, call.connectionSerial))
	return false, nil
}

// isClosedByPeer reports whether a FIN or a reset has arrived, even behind unread data.
func isClosedByPeer(transport net.Conn) bool {
	socket, isSocket := transport.(syscall.Conn)
	if !isSocket {
		return false
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var descriptors [1]unix.PollFd
	err = rawSocket.Control(func(descriptor uintptr) {
		descriptors[0] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLRDHUP}
		for {
			if _, err := unix.Poll(descriptors[:], 0); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	return err != nil || descriptors[0].Revents != 0
}
