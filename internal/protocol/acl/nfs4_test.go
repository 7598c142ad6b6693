package acl_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
)

// parseBits sets, for each of letters, the bit whose number is its index in alphabet.
func parseBits(letters, alphabet string) (bits uint32) {
	for _, letter := range letters {
		bits |= 1 << strings.IndexRune(alphabet, letter)
	}
	return bits
}

func parseFlags(letters string) uint32      { return parseBits(letters, "fdniSFg") }
func parseAccessMask(letters string) uint32 { return parseBits(letters, "rwanNxDtT.......dcCoy") }

// parseACEs reads the text form of nfs4_acl(5).
func parseACEs(text string) (aces []acl.ACE) {
	for aceText := range strings.SplitSeq(text, ",") {
		fields := strings.Split(aceText, ":")
		aces = append(aces, acl.ACE{
			Type: uint32(strings.Index("ADUL", fields[0])), Flags: parseFlags(fields[1]), Who: fields[2], AccessMask: parseAccessMask(fields[3]),
		})
	}
	return aces
}

// isAllowedByACEs is the algorithm of RFC 8881 section 6.2.1, for a directory.
func isAllowedByACEs(aces []acl.ACE, file acl.File, caller acl.Caller, permission acl.Permissions) bool {
	remaining := parseAccessMask(map[acl.Permissions]string{acl.Read: "r", acl.Write: "waD", acl.Execute: "x"}[permission])
	for _, ace := range aces {
		isMatch := ace.Who == "EVERYONE@" || ace.Who == "OWNER@" && caller.UID == file.UID || ace.Who == "GROUP@" && slices.Contains(caller.Groups, file.GID)
		ids := []uint32{caller.UID}
		if ace.Flags&parseFlags("g") != 0 {
			ids = caller.Groups
		}
		if !isMatch && !slices.ContainsFunc(ids, func(id uint32) bool { return fmt.Sprint(id) == ace.Who }) {
			continue
		}
		if ace.Type != 0 && ace.AccessMask&remaining != 0 {
			return false
		}
		remaining &^= ace.AccessMask
	}
	return remaining == 0
}

// compareWithACEs fails if file grants more than aces, or with isExact also if it grants less.
func compareWithACEs(t *testing.T, file acl.File, aces []acl.ACE, isExact bool) {
	t.Helper()
	for _, caller := range listCallers() {
		for _, permission := range []acl.Permissions{acl.Read, acl.Write, acl.Execute} {
			if actual := file.IsPermitted(caller, permission); (actual || isExact) && actual != isAllowedByACEs(aces, file, caller, permission) {
				t.Fatalf("%s of user %d gives %t for %s by %+v, unlike %+v", file.ACLs.GetAccessOrMode(file.Mode), file.UID, actual, permission, caller, aces)
			}
		}
	}
}

func TestNFS4RoundTripPreservesEveryPermission(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for range 1000 {
		file := makeFile(acltest.GenerateACL(random, namedUIDs, namedGIDs))
		aces := file.ACLs.EncodeNFS4(file.Mode, true)
		compareWithACEs(t, file, aces, true)
		withDefault := file.ACLs.ReplaceDefault(file.ACLs.GetAccessOrMode(file.Mode))
		access, defaults, err := acl.DecodeNFS4(withDefault.EncodeNFS4(file.Mode, true), ownerUID, true)
		require.NoError(t, err, "%+v", aces)
		compareWithACEs(t, makeFile(access), aces, true)
		compareWithACEs(t, makeFile(defaults), aces, true)
	}
}

func TestAcceptedNFS4ACLIsNeverWidened(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	const attemptCount = 4000
	acceptedCount := 0
	for range attemptCount {
		texts := []string{"A:fd:OWNER@:", "A:fd:GROUP@:", "A:fd:EVERYONE@:"}
		for range random.IntN(8) {
			who := choose(":OWNER@", ":GROUP@", ":EVERYONE@", ":1", ":2", "g:11", "g:12", "g:13")
			texts = append(texts, choose("A", "A", "D")+":fd"+who+":"+choose("", "r")+choose("", "", "waD", "waD", "w")+choose("", "x"))
		}
		aces := parseACEs(strings.Join(texts, ","))
		access, defaults, err := acl.DecodeNFS4(aces, ownerUID, true)
		if err != nil {
			require.ErrorIs(t, err, syscall.EINVAL)
			continue
		}
		acceptedCount++
		compareWithACEs(t, makeFile(access), aces, false)
		child := acl.File{UID: 2, GID: 12}
		child.ACLs, child.Mode = acl.NewExtension(nil, defaults).DeriveChild(0o666, 0, true)
		compareWithACEs(t, child, aces, false)
	}
	require.Greater(t, acceptedCount, attemptCount/4)
}

func TestNFS4ACLsConvertOrAreRefused(t *testing.T) {
	const base = ",A::OWNER@:rwaDxtTcCy,A::GROUP@:rxtcy,A::EVERYONE@:tcy"
	for text, expected := range map[string]string{
		"A::2:rntcy":       "user::rwx,user:2:r--,group::r-x,mask::r-x,other::--- ",
		"A:g:12:waDtTNcCy": "user::rwx,group::r-x,group:12:-w-,mask::rwx,other::--- ",
		"D::2:rx":          "user::rwx,user:2:---,group::r-x,mask::r-x,other::--- ",
		"A:fdi:2:r":        "user::rwx,group::r-x,other::--- user::rwx,user:2:r--,group::r-x,mask::r-x,other::---",
	} {
		access, defaults, err := acl.DecodeNFS4(parseACEs(text+base), ownerUID, true)
		require.NoError(t, err, text)
		require.Equal(t, expected, fmt.Sprint(access, defaults), text)
	}
	for text, expectedMessage := range map[string]string{
		"A::2:a":             "no POSIX equivalent",
		"A::2:wa":            "no POSIX equivalent",
		"D:g:12:r":           "no POSIX equivalent",
		"D::2:t":             "no POSIX equivalent",
		"D::2:d":             "no POSIX equivalent",
		"D::2:n,A::2:r":      "no POSIX equivalent",
		"D::OWNER@:C":        "no POSIX equivalent",
		"A:f:2:r":            "unsupported flags",
		"A:d:2:r":            "unsupported flags",
		"A:i:2:r":            "unsupported flags",
		"A:fdn:2:r":          "unsupported flags",
		"U::2:r":             "unsupported type",
		"A::alice@example:r": "not a numeric ID",
		"A::4294967295:r":    "cannot have the ID",
	} {
		_, _, err := acl.DecodeNFS4(parseACEs(text+base), ownerUID, true)
		require.ErrorIs(t, err, syscall.EINVAL, text)
		require.ErrorContains(t, err, expectedMessage, text)
	}
	_, _, err := acl.DecodeNFS4(parseACEs("A:fd:2:r"), ownerUID, false)
	require.ErrorContains(t, err, "unsupported flags")
}
