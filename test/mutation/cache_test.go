package mutation

const (
	leaseTablePath  = "internal/mds/cachelease/table.go"
	barrierPath     = "internal/mds/cachelease/barrier.go"
	leaseHolderPath = "internal/mds/cachelease/holder.go"
	leaseCachePath  = "internal/clientcore/leasecache/cache.go"
	cacheWaitPath   = "internal/mds/nfsserver/cache_wait.go"
	cacheWatchPath  = "internal/mds/nfsserver/cache_watch.go"

	staleValueMessage = "stale cached value"
	cachedLookupTest  = "TestCachedLookupsEqualUncachedOnesAfterEachChange"
)

func newCacheProtocolMutation(name, expectedMessage string, patches ...patch) mutation {
	return mutation{name: name, patches: patches, testPackage: "./test/cachesimulation", testName: "TestCacheIsExactUnderFaults", expectedMessage: expectedMessage}
}

// lengthenCacheLease is no fault. On a busy machine, a stale value would otherwise expire before the test reads it.
var lengthenCacheLease = patch{"internal/protocol/coherence/coherence.go", "LeaseDuration = 100 * time.Millisecond", "LeaseDuration = 4 * time.Second"}

func newCacheClusterMutation(name, testName, expectedMessage string, patches ...patch) mutation {
	patches = append(patches, lengthenCacheLease)
	return mutation{name: name, patches: patches, testPackage: "./client", testName: testName, expectedMessage: expectedMessage}
}

var cacheMutations = []mutation{
	newCacheProtocolMutation("cache: ignore the previous leader's leases", staleValueMessage,
		patch{leaseTablePath, "startTime.Add(coherence.LeaseDuration)", "startTime"}),
	newCacheProtocolMutation("cache: evict a watch without an invalidation", staleValueMessage,
		patch{leaseTablePath, "t.Invalidate(now, []object.FileID{evicted.File}, []coherence.Subject{evicted})", "t.watches.Remove(evicted)"}),
	newCacheProtocolMutation("cache: drop the waits of a file's earlier change", staleValueMessage,
		patch{leaseTablePath, "earlier.waits...", "earlier.waits[:0]..."}),
	newCacheProtocolMutation("cache: skip an own invalidation that the reply lacks", staleValueMessage,
		patch{barrierPath, " && w.sequence <= delivered.Sequence", ""}),
	newCacheProtocolMutation("cache: forget a released client during its lease", staleValueMessage,
		patch{leaseTablePath, "now.After(h.leaseExpiry.Add(coherence.PushLeaseDuration)) && ", ""}),
	newCacheProtocolMutation("cache: accept the acknowledgment of another stream", staleValueMessage,
		patch{leaseHolderPath, "applied.StreamID != queue.End.StreamID || ", ""}),
	newCacheProtocolMutation("cache: let a renewal extend a wait", "waits for more than one lease",
		patch{barrierPath, "!now.Before(w.deadline)", "!now.Before(w.holder.leaseExpiry)"}),
	newCacheProtocolMutation("cache: count the lease from the reply", staleValueMessage,
		patch{leaseCachePath, "c.leaseStart = renewal.sentAt", "c.leaseStart = time.Unix(1, 0)"},
		patch{leaseCachePath, "return max(now.Sub", "if c.leaseStart.Unix() == 1 { c.leaseStart = now }; return max(now.Sub"}),
	newCacheProtocolMutation("cache: allow for no clock drift", staleValueMessage,
		patch{leaseCachePath, " * 9 / 10", ""}),
	newCacheProtocolMutation("cache: store a value that an invalidation has overtaken", staleValueMessage,
		patch{leaseCachePath, "position.Sequence >= c.sequenceByInvalidated[subject]", "true"}),
	newCacheProtocolMutation("cache: store a value from before the history", staleValueMessage,
		patch{leaseCachePath, "position.Sequence >= c.historyStart", "true"}),
	newCacheProtocolMutation("cache: keep the values after a gap", staleValueMessage,
		patch{leaseCachePath, "c.restartAt(received.End)", "c.applied = received.End"}),
	newCacheProtocolMutation("cache: keep the values of another stream", staleValueMessage,
		patch{leaseCachePath, "c.restartAt(answer.End)", "c.applied = answer.End"}),
	newCacheProtocolMutation("cache: return to an earlier stream", staleValueMessage,
		patch{leaseCachePath, "renewal.Applied.StreamID != c.applied.StreamID", "false"}),

	newCacheClusterMutation("cache: change a subject without an invalidation", cachedLookupTest, "cached lookup differs",
		patch{"internal/mds/namespace/transaction.go", "t.invalidateSubjects()", ""}),
	newCacheClusterMutation("cache: reply before the acknowledgments", "TestCutOffClientStopsUsingCacheBeforeChangeIsRevealed", "stale lookup",
		patch{cacheWaitPath, "c.cacheLeases.AwaitAcknowledgments(barriers, c.watch.delivered)", ""}),
	newCacheClusterMutation("cache: keep rights after a change of mode", "TestChangeOfPermissionsEndsCachedLookups", "permission denied",
		patch{"internal/mds/namespace/invalidation.go", "i.Mode == other.Mode && ", ""}),
	newCacheClusterMutation("cache: keep the attributes of a file that is opened for writing", "TestAttributesOfFileWithWriterAreNotCached", "answered from the cache",
		patch{cacheWaitPath, "open.Access&openstate.ShareWrite != 0", "open.Access&openstate.ShareWrite != 0 && false"}),
	newCacheClusterMutation("cache: watch a file that is open for writing", "TestAttributesOfFileWithWriterAreNotCached", "answered from the cache",
		patch{cacheWatchPath, "return !c.cacheLeases.HasStream(writer)", "return false"}),
	newCacheClusterMutation("cache: reuse another user's open", "TestIdleOpenIsReusedOnlyIfOpenWouldHaveSameResult", "permission denied",
		patch{"internal/clientcore/fsclient/idleopen.go", " && isSameIdentity(idle.credential, caller)", ""}),
	newCacheClusterMutation("cache: retain an open that has locks", "TestCloseOfReusedOpenReleasesItsLocks", "Should be false",
		patch{"internal/clientcore/fsclient/lock.go", "f.origin = openOrigin{}", ""}),
}
