package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxParallelScanCount limits the MDS cores that one CheckStop uses.
const maxParallelScanCount = 4

// StopChecks is the part of Backend that predicts the effect of stopping data servers.
type StopChecks interface {
	// FindUnreadableFile examines the next files that have a mirror on scan.Store.
	FindUnreadableFile(ctx context.Context, scan StopScan) (StopScanPage, error)
	// HasWitnessQuorum reports whether two members can serve without the stopped and the offline stores.
	HasWitnessQuorum(ctx context.Context, stopped []object.StoreID) (bool, error)
}

// StopScan is a position in the search for a file that cannot be read without Stopped.
type StopScan struct {
	Stopped []object.StoreID `json:"stopped"`
	Store   object.StoreID   `json:"store_id"`
	After   object.FileID    `json:"after"`
}

// StopScanPage is the result of FindUnreadableFile.
type StopScanPage struct {
	// Last is the last file examined, or zero at the end.
	Last object.FileID `json:"last"`
	// IsUnreadable and Path describe Last. Path is empty for a file without a link.
	IsUnreadable bool   `json:"unreadable"`
	Path         []byte `json:"path"`
}

// StopVerdict is the result of CheckStop.
type StopVerdict struct {
	IsSafe bool `json:"ok"`
	// NodeNames lists the nodes that the check has assumed to stop.
	NodeNames []string `json:"nodes"`
	// Reasons is empty if IsSafe is true.
	Reasons []string `json:"reasons"`
	// BlocksWrites means that fewer than two failure domains could still take a mirror.
	BlocksWrites bool `json:"blocks_writes"`
}

const (
	findUnreadableFilePath = "/v1/find-unreadable-file"
	hasWitnessQuorumPath   = "/v1/has-witness-quorum"
)

func registerStopChecks(mux *http.ServeMux, backend Backend) {
	registerCall(mux, findUnreadableFilePath, backend.FindUnreadableFile)
	registerCall(mux, hasWitnessQuorumPath, backend.HasWitnessQuorum)
}

// FindUnreadableFile implements Backend.
func (c *Client) FindUnreadableFile(ctx context.Context, scan StopScan) (page StopScanPage, err error) {
	err = c.call(ctx, findUnreadableFilePath, scan, &page)
	return page, err
}

// HasWitnessQuorum implements Backend.
func (c *Client) HasWitnessQuorum(ctx context.Context, stopped []object.StoreID) (hasQuorum bool, err error) {
	err = c.call(ctx, hasWitnessQuorumPath, stopped, &hasQuorum)
	return hasQuorum, err
}

// CheckStop decides whether every file stays readable, and the MDS keeps its
// quorum, without the nodes that Status.SelectNodes returns for names.
func (c *Client) CheckStop(ctx context.Context, names []string) (StopVerdict, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return StopVerdict{}, err
	}
	nodes, err := status.SelectNodes(ctx, names)
	if err != nil {
		return StopVerdict{}, err
	}
	verdict := StopVerdict{BlocksWrites: countWritableDomains(status, nodes, false) < 2}
	var stopped []object.StoreID
	for _, member := range nodes.Members {
		verdict.NodeNames = append(verdict.NodeNames, member.Name)
	}
	for _, server := range nodes.DataServers {
		verdict.NodeNames = append(verdict.NodeNames, server.Name)
		stopped = append(stopped, server.Store)
	}
	for _, witness := range nodes.Witnesses {
		verdict.NodeNames = append(verdict.NodeNames, witness.Name)
		stopped = append(stopped, witness.Store)
	}
	reasons, err := c.checkFiles(ctx, status, stopped)
	if err != nil {
		return StopVerdict{}, err
	}
	// The scan can take long, so the members are examined after it.
	final, err := c.GetStatus(ctx)
	if err != nil {
		return StopVerdict{}, err
	}
	quorumReason, err := c.checkQuorum(ctx, final, nodes.Members, stopped)
	reasons = append(reasons, quorumReason, checkMemberSpace(final, nodes.Members), findInterruptedServer(status, final))
	// A server with a blocked link can still be a witness, so its domain gives no reason to accept that wait.
	if countWritableDomains(status, nodes, true) >= 2 && final.acceptsChangesWithout(nil) && !final.acceptsChangesWithout(stopped) {
		reasons = append(reasons, "all changes would wait, because too few witnesses would remain; first set the servers to maintenance, or stop fewer at once")
	}
	verdict.Reasons = slices.Compact(slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }))
	verdict.IsSafe = err == nil && len(verdict.Reasons) == 0
	return verdict, err
}

func countWritableDomains(status Status, stopped Nodes, includesBlockedLinks bool) int {
	domains := map[string]bool{}
	for _, server := range status.DataServers {
		acceptsMirrors := server.State == ServerActive || server.State == ServerMaintenance
		isReachable := server.IsOnline && (includesBlockedLinks || server.LinkFault != LinkBlocked)
		if acceptsMirrors && isReachable && !server.IsFull && !slices.Contains(stopped.DataServers, server) {
			domains[server.FailureDomain] = true
		}
	}
	return len(domains)
}

// findInterruptedServer returns a reason if a mirror that the scan relied on may be gone, and otherwise the empty string.
func findInterruptedServer(initial, final Status) string {
	for _, server := range initial.DataServers {
		if server.IsOnline && !slices.ContainsFunc(final.DataServers, func(other DataServer) bool { return other.IsOnline && other.Boot == server.Boot }) {
			return fmt.Sprintf("data server %q stopped during the check", server.Name)
		}
	}
	return ""
}

// checkQuorum returns the reason why the MDS would stop serving, or the empty string.
func (c *Client) checkQuorum(ctx context.Context, status Status, stoppedMembers []Member, stoppedStores []object.StoreID) (string, error) {
	remainingCount, partitionedCount := 0, 0
	for _, member := range status.Members {
		isStopped := slices.ContainsFunc(stoppedMembers, func(stopped Member) bool { return stopped.ID == member.ID })
		if !isStopped && member.State.isCurrent() {
			remainingCount++
		} else if !isStopped && member.State == MemberPartitioned {
			partitionedCount++
		}
	}
	if remainingCount == 0 && partitionedCount > 1 {
		return "the metadata server would lose its quorum: the remaining members cannot reach each other", nil
	}
	remainingCount += partitionedCount // Each is connected to the leader.
	if majority := len(status.Members)/2 + 1; remainingCount < majority {
		return fmt.Sprintf("the metadata server would lose its quorum: it needs %d current members, and would have %d", majority, remainingCount), nil
	}
	if remainingCount == len(status.Members) {
		return "", nil
	}
	if hasQuorum, err := c.HasWitnessQuorum(ctx, stoppedStores); hasQuorum || err != nil {
		return "", err
	}
	return "the metadata server would lose its quorum: two members would have too few data servers as witnesses", nil
}

// checkMemberSpace returns a reason if the stop would end the majority of members with space that new names need, and otherwise the empty string.
func checkMemberSpace(status Status, stoppedMembers []Member) string {
	currentCount, remainingCount, hasFullMember := 0, 0, false
	for _, member := range status.Members {
		isStopped := slices.ContainsFunc(stoppedMembers, func(stopped Member) bool { return stopped.ID == member.ID })
		switch {
		case !member.State.isCurrent() && member.State != MemberPartitioned:
		case member.Disk.Level == SpaceFull:
			hasFullMember = hasFullMember || !isStopped
		case isStopped:
			currentCount++
		default:
			currentCount++
			remainingCount++
		}
	}
	if majority := len(status.Members)/2 + 1; hasFullMember && currentCount >= majority && remainingCount < majority {
		return fmt.Sprintf("new names would get ENOSPC: they need %d members whose disk is not full, and would have %d", majority, remainingCount)
	}
	return ""
}

// checkFiles returns a reason, or the empty string, for each data server. A file whose servers are all dead does
// not count: no stop can harm it, and it would otherwise prevent all maintenance until its removal.
func (c *Client) checkFiles(ctx context.Context, status Status, stopped []object.StoreID) ([]string, error) {
	reasons := make([]string, len(status.DataServers))
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxParallelScanCount)
	for index, server := range status.DataServers {
		if slices.Contains(stopped, server.Store) || !server.IsOnline && server.State != ServerDead {
			scans.Go(func() (err error) {
				reasons[index], err = c.scanStore(ctx, StopScan{Stopped: stopped, Store: server.Store})
				return err
			})
		}
	}
	return reasons, scans.Wait()
}

func (c *Client) scanStore(ctx context.Context, scan StopScan) (reason string, err error) {
	for {
		page, err := c.FindUnreadableFile(ctx, scan)
		if err != nil || page.Last == 0 {
			return "", err
		}
		if page.IsUnreadable {
			return fmt.Sprintf("file %d (%q) would have no intact mirror online", page.Last, page.Path), nil
		}
		scan.After = page.Last
	}
}
