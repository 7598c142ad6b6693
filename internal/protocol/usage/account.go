// Package usage attributes requests to the client and the user that caused them.
//
// File data goes directly to the data servers, which know neither clients nor users. Each of
// their requests therefore carries an Account as its AUTH_SYS group ID. A layout states that ID
// as its synthetic group (RFC 8435 section 2.2), so an unmodified Linux client sends it too.
package usage

import (
	"context"
	"strconv"

	"github.com/zeebo/xxh3"
)

// Account identifies one user of one client. It grants no access.
type Account uint32

// Unattributed is the Account of a request that states none, or for which a Table has no room.
const Unattributed Account = 0

// ComputeAccount hashes the owner ID of a client and a user ID. The result needs no record, and
// the layouts that a client holds through a restart of the metadata server keep their meaning.
func ComputeAccount(ownerID string, uid uint32) Account {
	// Linux rejects the highest ID, and the lowest is Unattributed.
	const validCount = 1<<32 - 2
	return Account(1 + xxh3.HashStringSeed(ownerID, uint64(uid))%validCount)
}

// FormatGroup returns the synthetic group of a layout.
func (a Account) FormatGroup() string { return strconv.FormatUint(uint64(a), 10) }

// ParseGroup is the inverse of FormatGroup. It returns Unattributed for any other group.
func ParseGroup(group string) Account {
	value, err := strconv.ParseUint(group, 10, 32)
	if err != nil {
		return Unattributed
	}
	return Account(value)
}

type accountKey struct{}

// WithAccount returns a context whose requests to data servers count for account.
func WithAccount(ctx context.Context, account Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// GetAccount returns the Account of WithAccount, or Unattributed.
func GetAccount(ctx context.Context) Account {
	account, _ := ctx.Value(accountKey{}).(Account)
	return account
}
