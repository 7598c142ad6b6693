// Package acltest generates ACLs for tests.
package acltest

import (
	"math/rand/v2"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// MustParse is acl.Parse, but panics if text is invalid.
func MustParse(text string) acl.ACL {
	parsed, err := acl.Parse(text)
	if err != nil {
		panic(err)
	}
	return parsed
}

// GenerateACL returns a random normalized ACL, which names some of the ascending uids and gids.
func GenerateACL(random *rand.Rand, uids, gids []uint32) (list acl.ACL) {
	addEntry := func(tag acl.Tag, id uint32) {
		list = append(list, acl.Entry{Tag: tag, ID: id, Permissions: acl.Permissions(random.IntN(8) | random.IntN(2)*random.IntN(8))})
	}
	addNamedEntries := func(tag acl.Tag, ids []uint32) {
		for _, id := range ids {
			if random.IntN(3) == 0 {
				addEntry(tag, id)
			}
		}
	}
	addEntry(acl.Owner, 0)
	addNamedEntries(acl.NamedUser, uids)
	addEntry(acl.OwningGroup, 0)
	addNamedEntries(acl.NamedGroup, gids)
	if len(list) > 2 || random.IntN(2) == 0 {
		addEntry(acl.Mask, 0)
	}
	addEntry(acl.Other, 0)
	return list
}

// MakeLongACL returns an ACL with entryCount entries, whose IDs are far apart and so need the most space.
func MakeLongACL(entryCount int) acl.ACL {
	list := acl.ACL{{Tag: acl.Owner, Permissions: acl.AllPermissions}}
	for index := range entryCount - 4 {
		list = append(list, acl.Entry{Tag: acl.NamedUser, ID: uint32(index+1) << 22, Permissions: acl.Read})
	}
	return append(list, acl.Entry{Tag: acl.OwningGroup}, acl.Entry{Tag: acl.Mask, Permissions: acl.Read}, acl.Entry{Tag: acl.Other, Permissions: acl.Execute})
}
