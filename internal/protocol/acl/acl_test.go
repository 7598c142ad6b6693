package acl_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const ownerUID, owningGID = 1, 11

var namedUIDs, namedGIDs = []uint32{0, ownerUID, 2, 4_000_000_000}, []uint32{owningGID, 12, 13}

// listCallers returns each user, and one without an entry, with each subset of the groups.
func listCallers() (callers []acl.Caller) {
	for _, uid := range slices.Concat(namedUIDs, []uint32{99}) {
		for subset := range 1 << len(namedGIDs) {
			caller := acl.Caller{UID: uid, GID: 99}
			for index, gid := range namedGIDs {
				if subset>>index&1 != 0 {
					caller.Groups = append(caller.Groups, gid)
				}
			}
			callers = append(callers, caller)
		}
	}
	return callers
}

func makeFile(access acl.ACL) acl.File {
	file := acl.File{UID: ownerUID, GID: owningGID}
	file.ACLs, file.Mode = file.ACLs.ReplaceAccess(access, 0)
	return file
}

func TestEncodingsPreserveRandomACLs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		access, defaults := acltest.GenerateACL(random, namedUIDs, namedGIDs), acltest.GenerateACL(random, namedUIDs, namedGIDs)
		require.Equal(t, access, acltest.MustParse(access.String()))
		decoded, err := acl.DecodeXattr(access.EncodeXattr())
		require.NoError(t, err)
		require.Equal(t, access, decoded)

		file := makeFile(access)
		var stored acl.Extension
		require.NoError(t, xdr.Unmarshal(xdr.Marshal(new(file.ACLs.ReplaceDefault(defaults))), &stored))
		require.Equal(t, access, stored.GetAccessOrMode(file.Mode))
		require.Equal(t, defaults, stored.GetDefault())
	}
}

func TestInvalidACLGivesAnErrorThatNamesTheCause(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		"g::r,o::r":                          `lacks the entry "user::"`,
		"u::r,o::r":                          `lacks the entry "group::"`,
		"u::r,g::r":                          `lacks the entry "other::"`,
		"u::r,u:5:r,g::r,o::r":               `lacks the entry "mask::"`,
		"u::r,u:5:r,u:5:w,g::r,m::r,o::r":    "has both user:5:r-- and user:5:-w-",
		"u::r,u:4294967295:r,g::r,m::r,o::r": "cannot have the ID 4294967295",
		"u:alice:r":                          `entry "u:alice:r"`,
		"m:5:r":                              `entry "m:5:r"`,
		"u::rX":                              `entry "u::rX"`,
		"u:r":                                `entry "u:r"`,
	} {
		_, err := acl.Parse(text)
		require.ErrorIs(t, err, syscall.EINVAL, text)
		require.ErrorContains(t, err, expectedMessage)
	}
	valid := acl.FromMode(0o640).EncodeXattr()
	for _, value := range [][]byte{valid[:3], valid[:len(valid)-1], valid[:len(valid)-8]} {
		_, err := acl.DecodeXattr(value)
		require.ErrorIs(t, err, syscall.EINVAL, "%x", value)
	}
	// The indexes are those of the version, the tag and the permissions.
	for index := range 8 {
		value := slices.Clone(valid)
		value[index] |= 0x80
		_, err := acl.DecodeXattr(value)
		require.ErrorIs(t, err, syscall.EINVAL, "%x", value)
	}
	for _, packed := range []string{"\x80", "\x38", "\x10\x10", "\x47"} {
		encoded := xdr.Marshal(xdr.Func(func(c *xdr.Codec) { xdr.String(c, &packed, len(packed)) }))
		require.ErrorContains(t, xdr.Unmarshal(encoded, new(acl.Extension)), "invalid", "%x", packed)
	}
}

func TestLongestACLFitsEveryEncoding(t *testing.T) {
	longest := acltest.MakeLongACL(acl.MaxEntryCount)
	require.LessOrEqual(t, len(longest.EncodeXattr()), 4096)
	extension := acl.NewExtension(longest, longest)
	require.NoError(t, xdr.Unmarshal(xdr.Marshal(&extension), new(acl.Extension)))
	aces := extension.EncodeNFS4(0o741, true)
	_, _, err := acl.DecodeNFS4(aces, ownerUID, true)
	require.NoError(t, err)

	_, _, err = acl.DecodeNFS4(append(aces, acl.ACE{Who: "7"}), ownerUID, true)
	require.ErrorIs(t, err, syscall.E2BIG, "one more user")
	const maxACECount = 4 * acl.MaxEntryCount
	_, _, err = acl.DecodeNFS4(slices.Repeat(aces[:1], maxACECount), ownerUID, true)
	require.NoError(t, err)
	_, _, err = acl.DecodeNFS4(slices.Repeat(aces[:1], maxACECount+1), ownerUID, true)
	require.ErrorIs(t, err, syscall.E2BIG, "one more ACE")
	_, err = acltest.MakeLongACL(acl.MaxEntryCount + 1).Normalize()
	require.ErrorIs(t, err, syscall.E2BIG)
	require.ErrorContains(t, err, "512 entries, and the limit is 511")
}

func TestFirstMatchingClassDecides(t *testing.T) {
	const shared = "u::r,u:1:rwx,u:2:wx,g::x,g:12:r,g:13:w,m::rw,o::rwx"
	for name, test := range map[string]struct {
		text       string
		caller     acl.Caller
		required   acl.Permissions
		isExpected bool
	}{
		"owner ignores its named entry":   {shared, acl.Caller{UID: ownerUID}, acl.Write, false},
		"named user":                      {shared, acl.Caller{UID: 2}, acl.Write, true},
		"mask limits a user":              {shared, acl.Caller{UID: 2}, acl.Execute, false},
		"named user ignores its groups":   {shared, acl.Caller{UID: 2, GID: 12}, acl.Read, false},
		"mask limits the owning group":    {shared, acl.Caller{UID: 3, GID: owningGID}, acl.Execute, false},
		"any group can grant":             {shared, acl.Caller{UID: 3, GID: 12, Groups: []uint32{13}}, acl.Write, true},
		"groups do not add up":            {shared, acl.Caller{UID: 3, GID: 12, Groups: []uint32{13}}, acl.Read | acl.Write, false},
		"mask does not limit the others":  {shared, acl.Caller{UID: 3}, acl.Execute, true},
		"empty mask disables named users": {"u::r,u:2:-,g::r,m::-,o::r", acl.Caller{UID: 2}, acl.Read, true},
	} {
		file := makeFile(acltest.MustParse(test.text))
		require.Equal(t, test.isExpected, file.IsPermitted(test.caller, test.required), name)
		require.Zero(t, testing.AllocsPerRun(1, func() { file.IsPermitted(test.caller, test.required) }), name)
	}
}

func TestCallerWithUnknownGroupsGetsWhatEveryMembershipGrants(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	callers := listCallers()
	for range 5000 {
		file := makeFile(acltest.GenerateACL(random, namedUIDs, namedGIDs))
		partial, required := callers[random.IntN(len(callers))], acl.Permissions(random.IntN(8))
		isDeniable := slices.ContainsFunc(callers, func(complete acl.Caller) bool {
			complete.UID, complete.Groups = partial.UID, slices.Concat(complete.Groups, partial.Groups)
			return !file.IsPermitted(complete, required)
		})
		partial.HasUnknownGroups = true
		require.Equal(t, !isDeniable, file.IsPermitted(partial, required), "%s, %+v, %s", file.ACLs.GetAccessOrMode(file.Mode), partial, required)
	}
}

func TestModeWithoutDeniedBitsGrantsNothingMore(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for range 1000 {
		access := acltest.GenerateACL(random, namedUIDs, namedGIDs)
		original := makeFile(access)
		plain := makeFile(acl.FromMode(original.Mode &^ access.GetDeniedModeBits()))
		for _, caller := range listCallers() {
			for required := range acl.AllPermissions + 1 {
				if plain.IsPermitted(caller, required) && !original.IsPermitted(caller, required) {
					t.Fatalf("mode %o grants %s to %+v, unlike %s", plain.Mode, required, caller, access)
				}
			}
		}
	}
}

func BenchmarkIsPermitted(b *testing.B) {
	for _, access := range []acl.ACL{acl.FromMode(0o755), acltest.MakeLongACL(8), acltest.MakeLongACL(acl.MaxEntryCount)} {
		b.Run(fmt.Sprintf("entries=%d", len(access)), func(b *testing.B) {
			file := makeFile(access)
			for b.Loop() {
				file.IsPermitted(acl.Caller{UID: 99}, acl.Execute)
			}
		})
	}
}
