package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

func openLog(t *testing.T, directory string) (*metastore.Store, *Log) {
	store, leader := metastoretest.OpenLeader(t, directory)
	log, err := Open(leader)
	require.NoError(t, err)
	return store, log
}

func restartLog(t *testing.T, store *metastore.Store, log *Log, directory string) (*metastore.Store, *Log) {
	require.NoError(t, log.leader.WaitDurable(t.Context()))
	require.NoError(t, store.Close())
	return openLog(t, directory)
}

func readPage(t *testing.T, log *Log, query auditlog.Query) (page auditlog.Page, details []string) {
	page, err := log.ReadPage(query)
	require.NoError(t, err)
	for _, entry := range page.Entries {
		details = append(details, entry.Detail)
	}
	return page, details
}

func TestReaderStopsAtEntryThatIsNotSubmitted(t *testing.T) {
	directory := t.TempDir()
	store, log := openLog(t, directory)
	var delayed, lost metastore.Batch
	log.submitEntry(auditlog.Entry{Detail: "first"})
	log.AddEntry(&delayed, auditlog.Entry{Detail: "second"})
	log.submitEntry(auditlog.Entry{Detail: "third"})
	log.AddEntry(&lost, auditlog.Entry{Detail: "lost"})
	log.submitEntry(auditlog.Entry{Detail: "fourth"})

	page, details := readPage(t, log, auditlog.Query{})
	require.Equal(t, []string{"first"}, details)
	log.leader.Submit(&delayed)
	page, details = readPage(t, log, auditlog.Query{After: page.Last})
	require.Equal(t, []string{"second", "third"}, details)
	require.Less(t, page.Last, page.End)

	_, log = restartLog(t, store, log, directory)
	log.submitEntry(auditlog.Entry{Detail: "fifth"})
	page, details = readPage(t, log, auditlog.Query{After: page.Last})
	require.Equal(t, []string{"fourth", "fifth"}, details)
	require.Equal(t, page.End, page.Last)
}

func TestInterruptedCommandGetsOneEntry(t *testing.T) {
	directory := t.TempDir()
	store, log := openLog(t, directory)
	log.BeginCommand([]auditlog.Entry{{Detail: "interrupted", Result: auditlog.OK}})
	log.BeginCommand([]auditlog.Entry{{Detail: "pending"}})([]auditlog.Entry{{Detail: "finished", Result: auditlog.OK}})
	for range 2 {
		store, log = restartLog(t, store, log, directory)
		page, details := readPage(t, log, auditlog.Query{})
		require.Equal(t, []string{"finished", "interrupted"}, details)
		require.Equal(t, auditlog.Unknown, page.Entries[1].Result)
	}
}

func TestSinceSelectsSuffixAcrossTerms(t *testing.T) {
	directory := t.TempDir()
	store, log := openLog(t, directory)
	for range 3 {
		for range 7 {
			log.submitEntry(auditlog.Entry{})
		}
		store, log = restartLog(t, store, log, directory)
	}
	all, _ := readPage(t, log, auditlog.Query{})
	require.Len(t, all.Entries, 21)
	for _, first := range all.Entries {
		expected := slices.DeleteFunc(slices.Clone(all.Entries), func(entry auditlog.Entry) bool { return entry.Time < first.Time })
		page, _ := readPage(t, log, auditlog.Query{Since: first.Time})
		require.Equal(t, expected, page.Entries)
	}
}

func TestExpiryLeavesGapForReaderThatHasMissedEntries(t *testing.T) {
	directory := t.TempDir()
	store, log := openLog(t, directory)
	log.SetRetention(time.Hour)
	for range maxExpiryCount + 1 {
		log.submitEntry(auditlog.Entry{})
	}
	require.NoError(t, log.MaintainEntries(t.Context(), func(int64) time.Duration { return time.Hour - 1 }, true))
	complete, _ := readPage(t, log, auditlog.Query{})
	require.Len(t, complete.Entries, maxExpiryCount+1)
	require.NoError(t, log.MaintainEntries(t.Context(), func(int64) time.Duration { return time.Hour }, true))
	_, found, err := log.leader.Get(makeEntryKey(complete.Last))
	require.NoError(t, err)
	require.False(t, found)

	_, log = restartLog(t, store, log, directory)
	require.Equal(t, time.Hour, log.GetRetention())
	log.submitEntry(auditlog.Entry{Detail: "new"})
	_, details := readPage(t, log, auditlog.Query{After: complete.Last})
	require.Equal(t, []string{"new"}, details)
	_, details = readPage(t, log, auditlog.Query{After: complete.Last - 1, Path: []byte("/other")})
	require.Equal(t, []string{"the entries up to this time have expired"}, details)
}

func TestAccessWithoutSpaceIsMarkedAsGap(t *testing.T) {
	_, log := openLog(t, t.TempDir())
	for _, hasSpace := range []bool{false, false, true} {
		log.RecordAccess(auditlog.Entry{Detail: "open"}, hasSpace)
	}
	_, details := readPage(t, log, auditlog.Query{})
	require.Equal(t, []string{
		"opens and denials are omitted from now on, because the metadata disk is full", "opens and denials are recorded again; omitted count: 2", "open",
	}, details)
}

func TestOverlongPathKeepsBothEnds(t *testing.T) {
	_, log := openLog(t, t.TempDir())
	log.submitEntry(auditlog.Entry{Path: []byte("/first" + strings.Repeat("/d", 1<<20) + "/last")})
	page, _ := readPage(t, log, auditlog.Query{Path: []byte("/first")})
	require.Regexp(t, `^/first[/d]+\.\.\.[/d]+/last$`, string(page.Entries[0].Path))
}
