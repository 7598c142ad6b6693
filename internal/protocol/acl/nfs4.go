package acl

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// ACE is an entry of an NFSv4 ACL (RFC 8881 section 6.2.1). For each bit of an access mask, the
// first ACE that matches the caller and has the bit decides.
type ACE struct {
	Type, Flags, AccessMask uint32
	// Who is a special identifier such as "OWNER@", or a decimal ID.
	Who string
}

// maxWhoLength is NFS4_OPAQUE_LIMIT.
const maxWhoLength = 1024

// CodeXDR implements xdr.Value.
func (a *ACE) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &a.Type)
	xdr.Uint32(c, &a.Flags)
	xdr.Uint32(c, &a.AccessMask)
	xdr.String(c, &a.Who, maxWhoLength)
}

// The values of ACE.Type that have a POSIX equivalent.
const (
	aceAllow = 0
	aceDeny  = 1
	// SupportedACETypes is the value of the attribute aclsupport.
	SupportedACETypes = 1<<aceAllow | 1<<aceDeny
)

// Bits of ACE.Flags.
const (
	flagFileInherit      = 0x01
	flagDirectoryInherit = 0x02
	flagInheritOnly      = 0x08
	flagGroup            = 0x40
	flagInherited        = 0x80

	inheritFlags = flagFileInherit | flagDirectoryInherit
)

// Bits of ACE.AccessMask.
const (
	maskReadData        = 0x000001
	maskWriteData       = 0x000002
	maskAppendData      = 0x000004
	maskReadXattrs      = 0x000008
	maskWriteXattrs     = 0x000010
	maskExecute         = 0x000020
	maskDeleteChild     = 0x000040
	maskReadAttributes  = 0x000080
	maskWriteAttributes = 0x000100
	maskDelete          = 0x010000
	maskReadACL         = 0x020000
	maskWriteACL        = 0x040000
	maskWriteOwner      = 0x080000
	maskSynchronize     = 0x100000

	// No POSIX ACL can take everyoneMask from anyone, or ownerMask from the owner.
	everyoneMask = maskReadAttributes | maskReadACL | maskSynchronize
	ownerMask    = maskWriteAttributes | maskWriteACL
)

// maxACECount bounds the result of EncodeNFS4: each entry of two ACLs can need an ALLOW and a DENY.
const maxACECount = 4 * MaxEntryCount

var specialWhoByTag = map[Tag]string{Owner: "OWNER@", OwningGroup: "GROUP@", Other: "EVERYONE@"}

// principal is the Who of an ACE. The tag Other stands for EVERYONE@, which matches every caller.
type principal struct {
	tag Tag
	id  uint32
}

func (p principal) isGroup() bool { return p.tag == OwningGroup || p.tag == NamedGroup }

// rule is an ACE without its inheritance flags.
type rule struct {
	principal
	aceType, accessMask uint32
}

func toAccessMask(permissions Permissions, isDirectory bool) (accessMask uint32) {
	if permissions&Read != 0 {
		accessMask |= maskReadData
	}
	if permissions&Write != 0 {
		accessMask |= maskWriteData | maskAppendData
		if isDirectory {
			accessMask |= maskDeleteChild
		}
	}
	if permissions&Execute != 0 {
		accessMask |= maskExecute
	}
	return accessMask
}

// EncodeNFS4 returns the NFSv4 ACL of a file with mode. It has the effective permissions, because NFSv4 has no mask entry.
func (e Extension) EncodeNFS4(mode uint32, isDirectory bool) []ACE {
	aces := appendACEs(nil, convertToRules(e.GetAccessOrMode(mode), isDirectory), 0)
	return appendACEs(aces, convertToRules(e.GetDefault(), isDirectory), inheritFlags|flagInheritOnly)
}

func appendACEs(aces []ACE, rules []rule, flags uint32) []ACE {
	for _, r := range rules {
		ace := ACE{Type: r.aceType, Flags: flags, AccessMask: r.accessMask, Who: specialWhoByTag[r.tag]}
		if r.tag.IsNamed() {
			ace.Who = formatID(r.id)
		}
		if r.tag == NamedGroup {
			ace.Flags |= flagGroup
		}
		aces = append(aces, ace)
	}
	return aces
}

// listEffectiveEntries applies the mask and removes it. An empty mask disables the named entries; see File.IsPermitted.
func (a ACL) listEffectiveEntries() (entries []Entry) {
	mask := a.findEntry(Mask)
	if mask == nil {
		return a
	}
	for _, entry := range a {
		if entry.Tag != Owner && entry.Tag != Other {
			entry.Permissions &= mask.Permissions
		}
		if entry.Tag != Mask && (mask.Permissions != 0 || !entry.Tag.IsNamed()) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// convertToRules adds a DENY wherever a later ALLOW would give a caller more than its POSIX entry does. Those
// of the groups follow all their ALLOWs, because a member of several groups has the permissions of each.
func convertToRules(list ACL, isDirectory bool) (rules []rule) {
	entries := list.listEffectiveEntries()
	var groupDenials []rule
	for index, entry := range entries {
		subject := principal{entry.Tag, entry.ID}
		var excess Permissions
		for _, later := range entries[index+1:] {
			if later.Tag == Other || !subject.isGroup() && later.Tag != entry.Tag {
				excess |= later.Permissions &^ entry.Permissions
			}
		}
		if denial := (rule{subject, aceDeny, toAccessMask(excess, isDirectory)}); excess != 0 && subject.isGroup() {
			groupDenials = append(groupDenials, denial)
		} else if excess != 0 {
			rules = append(rules, denial)
		}
		allowed := toAccessMask(entry.Permissions, isDirectory) | everyoneMask
		switch entry.Tag {
		case Owner:
			allowed |= ownerMask
		case Other:
			rules = append(rules, groupDenials...)
		}
		rules = append(rules, rule{subject, aceAllow, allowed})
	}
	return rules
}

// DecodeNFS4 returns the POSIX ACLs for aces, on a file of the user ownerUID. They grant no caller a permission
// that aces does not. The error wraps EINVAL if there are no such ACLs, and E2BIG if they are too long.
func DecodeNFS4(aces []ACE, ownerUID uint32, isDirectory bool) (access, defaults ACL, err error) {
	if len(aces) > maxACECount {
		return nil, nil, newLengthError(len(aces), maxACECount)
	}
	var accessRules, defaultRules []rule
	for _, ace := range aces {
		decoded, err := decodeRule(ace)
		if err != nil {
			return nil, nil, err
		}
		// A default ACL applies to files and directories at every depth.
		flags := ace.Flags &^ (flagGroup | flagInherited)
		if flags != 0 && (!isDirectory || flags&^flagInheritOnly != inheritFlags) {
			return nil, nil, newInvalidError("entry for %q has the unsupported flags %#x", ace.Who, flags)
		}
		if flags&flagInheritOnly == 0 {
			accessRules = append(accessRules, decoded)
		}
		if flags != 0 {
			defaultRules = append(defaultRules, decoded)
		}
	}
	if access, err = convertFromRules(accessRules, ownerUID, isDirectory); err != nil || len(defaultRules) == 0 {
		return access, nil, err
	}
	defaults, err = convertFromRules(completeDefaultRules(defaultRules, access), undefinedID, isDirectory)
	return access, defaults, err
}

func decodeRule(ace ACE) (rule, error) {
	decoded := rule{principal{tag: NamedUser}, ace.Type, ace.AccessMask}
	if ace.Type != aceAllow && ace.Type != aceDeny {
		return decoded, newInvalidError("entry for %q has the unsupported type %d", ace.Who, ace.Type)
	}
	for tag, who := range specialWhoByTag {
		if ace.Who == who {
			decoded.tag = tag
			return decoded, nil
		}
	}
	if ace.Flags&flagGroup != 0 {
		decoded.tag = NamedGroup
	}
	var isValid bool
	if decoded.id, isValid = parseID(ace.Who); !isValid {
		return decoded, newInvalidError("principal %q is not a numeric ID", ace.Who)
	}
	return decoded, nil
}

// completeDefaultRules gives each special identifier without a rule its permissions in access, as setfacl -d does.
func completeDefaultRules(rules []rule, access ACL) []rule {
	var ownerRules, otherRules []rule
	for _, candidate := range convertToRules(access, true) {
		switch {
		case candidate.tag.IsNamed(), slices.ContainsFunc(rules, func(r rule) bool { return r.tag == candidate.tag }):
		case candidate.tag == Owner:
			ownerRules = append(ownerRules, candidate)
		default:
			otherRules = append(otherRules, candidate)
		}
	}
	return slices.Concat(ownerRules, rules, otherRules)
}

// convertFromRules accepts undefinedID as the ownerUID of future files.
func convertFromRules(rules []rule, ownerUID uint32, isDirectory bool) (ACL, error) {
	list := FromMode(0)
	for _, r := range rules {
		if r.tag.IsNamed() {
			list = append(list, Entry{Tag: r.tag, ID: r.id}, Entry{Tag: Mask})
		}
	}
	slices.SortFunc(list, compareEntries)
	list, err := slices.Compact(list).Normalize()
	if err != nil {
		return nil, err
	}
	// The mask includes the permissions of Other, because an empty one would disable the entries that deny those.
	var union Permissions
	for index, entry := range list {
		if entry.Tag == Mask {
			continue
		}
		if list[index].Permissions, err = derivePermissions(rules, principal{entry.Tag, entry.ID}, ownerUID, isDirectory); err != nil {
			return nil, err
		}
		if entry.Tag != Owner {
			union |= list[index].Permissions
		}
	}
	if mask := list.findEntry(Mask); mask != nil {
		mask.Permissions = union
	}
	return list, nil
}

// derivePermissions returns what rules grant to every caller to whom the POSIX entry of subject applies. It fails
// if they deny some of those callers, such as the members of one group, a right that the entry would give them.
func derivePermissions(rules []rule, subject principal, ownerUID uint32, isDirectory bool) (Permissions, error) {
	allowed, deniable := evaluateRules(rules, subject, ownerUID)
	// The right to delete a file depends only on its directory.
	var implied uint32 = everyoneMask | maskDelete
	if subject.tag == Owner {
		implied |= ownerMask | maskWriteOwner
	}
	entry := Entry{Tag: subject.tag, ID: subject.id}
	for permission, xattrMask := range map[Permissions]uint32{Read: maskReadXattrs, Write: maskWriteXattrs, Execute: 0} {
		if allowed&toAccessMask(permission, isDirectory) != 0 {
			entry.Permissions |= permission
			implied |= xattrMask
		}
	}
	dataMask := toAccessMask(entry.Permissions, isDirectory)
	if excess := dataMask&^allowed | (dataMask|implied)&deniable; excess != 0 {
		return 0, newInvalidError("has no POSIX equivalent: entry %s would add the access mask %#x", entry, excess)
	}
	return entry.Permissions, nil
}

// evaluateRules returns the bits that rules allow to a caller who matches only subject, and those that
// they deny explicitly to any caller to whom the POSIX entry of subject applies.
func evaluateRules(rules []rule, subject principal, ownerUID uint32) (allowed, deniable uint32) {
	var decided uint32
	for _, r := range rules {
		mayNameOwner := subject.tag == Owner && r.tag == NamedUser
		alwaysMatches := r.principal == subject || r.tag == Other || mayNameOwner && r.id == ownerUID
		mayMatch := r.isGroup() && subject.tag != Other || mayNameOwner && ownerUID == undefinedID
		undecided := r.accessMask &^ decided
		if r.aceType == aceDeny && (alwaysMatches || mayMatch) {
			deniable |= undecided
		}
		if r.aceType == aceAllow && alwaysMatches {
			allowed |= undecided
		}
		if alwaysMatches {
			decided |= undecided
		}
	}
	return allowed, deniable
}
