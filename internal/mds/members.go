package mds

import "github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"

// Member holds the addresses of one MDS member.
type Member = metastore.Member

// getMembership returns the members that the operator has stored, or else the configured ones.
func (c *Config) getMembership() metastore.Membership {
	membership, _ := c.watchMembership()
	if membership.Version == 0 {
		membership.Members = c.Members
	}
	return membership
}

func (c *Config) findMember(id uint64) (Member, bool) {
	for _, member := range c.getMembership().Members {
		if member.ID == id && !member.IsVacant() {
			return member, true
		}
	}
	return Member{}, false
}

// listStoredAddresses returns what clients and servers must learn. That is nothing while the configured members apply.
func (c *Config) listStoredAddresses(getAddress func(Member) string) (addresses []string) {
	membership, _ := c.watchMembership()
	for _, member := range membership.Members {
		if !member.IsVacant() {
			addresses = append(addresses, getAddress(member))
		}
	}
	return addresses
}

func (c *Config) listStoredAdminAddresses() []string {
	return c.listStoredAddresses(func(member Member) string { return member.AdminAddress })
}

func (c *Config) listStoredNFSAddresses() []string {
	return c.listStoredAddresses(func(member Member) string { return member.NFSAddress })
}
