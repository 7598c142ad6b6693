package nfsserver

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/accounting"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// compoundUsage holds the accounts for which a compound counts.
type compoundUsage struct {
	// client is nil in a compound without a session, which does not count.
	client *accounting.Client
	caller usage.Account
	// fileAccounts has one element for each file that the compound commits, returns or
	// closes, the last of which is lastFile. If there are any, they replace caller.
	fileAccounts  []usage.Account
	accountBuffer [4]usage.Account
	lastFile      object.FileID
}

// GetLedger returns the accounts of this term.
func (s *Server) GetLedger() *accounting.Ledger { return s.ledger }

// GetOpenTable returns the opens and locks of this term.
func (s *Server) GetOpenTable() *openstate.Table { return s.opens }

func (c *compound) beginUsage() {
	c.usage.client = c.ledger.GetClient(c.client)
	c.usage.caller = c.usage.client.GetAccount(c.principal)
	c.usage.fileAccounts = c.usage.accountBuffer[:0]
}

// attributeOperation precedes an operation. A mount sends the commits, returns and closes of all
// its users in shared batches under its own identity, so each counts for the user that opened the file.
func (c *compound) attributeOperation(arguments nfs4.Args) {
	var stateID nfs4.StateID
	switch args := arguments.(type) {
	case *nfs4.CloseArgs:
		stateID = args.StateID
	case *nfs4.LayoutCommitArgs, *nfs4.AnnounceAppendArgs, *nfs4.CommitSupersededArgs, *nfs4.LayoutReturnArgs:
	default:
		return
	}
	u := &c.usage
	if u.client == nil || u.lastFile == c.current.file {
		return
	}
	u.lastFile = c.current.file
	account := u.caller
	if u.client.HasSeveralUsers() {
		if uid, found := c.opens.FindOpener(c.client, c.current.file, stateID); found {
			account = u.client.GetAccount(uid)
		}
	}
	u.fileAccounts = append(u.fileAccounts, account)
}

func (c *compound) recordUsage(duration time.Duration) {
	accounts := c.usage.fileAccounts
	if len(accounts) == 0 && c.usage.client != nil {
		accounts = append(accounts, c.usage.caller)
	}
	for _, account := range accounts {
		c.ledger.RecordOperation(usage.Operation{Account: account}, duration)
	}
}

// newIOContext makes I/O count for the caller, whether this server performs it or grants a layout for it.
func (c *compound) newIOContext() context.Context { return usage.WithAccount(c.ctx, c.usage.caller) }
