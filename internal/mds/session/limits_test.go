package session

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestOneHostCannotTakeAllClientIDs(t *testing.T) {
	f := loadFixture(t, metastoretest.NewLeader(t), Config{MaxHostClientCount: 2})
	exchange := func(host, owner string) error {
		_, err := f.ExchangeID(Caller{Host: netip.MustParseAddr(host)}, &nfs4.ExchangeIDArgs{OwnerID: owner})
		return err
	}
	require.NoError(t, exchange("192.0.2.1", "first"))
	require.NoError(t, exchange("192.0.2.1", "second"))
	require.ErrorIs(t, exchange("192.0.2.1", "third"), nfs4.ErrDelay)
	require.NoError(t, exchange("192.0.2.2", "other"))
	f.advanceTime(2 * clientstate.DefaultLeasePeriod)
	require.Empty(t, f.clientCountByHost)
	require.NoError(t, exchange("192.0.2.1", "third"))
}

func TestReplyCacheOfClientIsLimited(t *testing.T) {
	f := newFixture(t)
	exchanged := f.mustExchange(identity{owner: "client"})
	createSession := func(sequenceID uint32) nfs4.SessionID {
		args := newCreateArgs(exchanged.ClientID, sequenceID)
		args.ForeChannel.MaxResponseSize, args.ForeChannel.MaxResponseSizeCached = MaxMessageSize, MaxCachedReplySize
		args.ForeChannel.MaxRequests = MaxSlotCount
		created, err := f.create(args)
		require.NoError(t, err)
		return created.SessionID
	}
	cacheReply := func(id nfs4.SessionID, slotID, sequenceID uint32, replySize int) (replyLimit int) {
		args := &nfs4.SequenceArgs{SessionID: id, SlotID: slotID, SequenceID: sequenceID, CacheThis: true}
		request, err := f.BeginRequest(args, RequestSummary{Connection: f.connection})
		require.NoError(t, err)
		replyLimit, _ = request.GetReplyLimit()
		f.EndRequest(&request, make([]byte, replySize))
		return replyLimit
	}
	first, second := createSession(exchanged.SequenceID), createSession(exchanged.SequenceID+1)
	for slotID := range uint32(MaxClientCacheSize / MaxCachedReplySize) {
		cacheReply(first, slotID, 1, MaxCachedReplySize)
	}
	require.Equal(t, alwaysCachedReplySize, cacheReply(second, 0, 1, 100))
	cacheReply(first, 0, 2, 100)
	require.Equal(t, MaxCachedReplySize-rpcReplyHeaderSize, cacheReply(second, 0, 2, 100))
}
