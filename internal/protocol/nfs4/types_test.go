package nfs4

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"syscall"
	"testing"

	reference "github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr/xdrtest"
)

func TestEveryKnownAttributeMatchesTheSpecification(t *testing.T) {
	var tested Bitmap
	for number, testCase := range map[uint32]struct {
		value  Attributes
		fields []any
	}{
		reference.FATTR4_SUPPORTED_ATTRS:    {Attributes{SupportedAttributes: Bitmap{7}}, list(1, 7)},
		reference.FATTR4_TYPE:               {Attributes{Type: 7}, list(7)},
		reference.FATTR4_FH_EXPIRE_TYPE:     {Attributes{FileHandleExpireType: 7}, list(7)},
		reference.FATTR4_CHANGE:             {Attributes{Change: 7}, list(u64(7))},
		reference.FATTR4_SIZE:               {Attributes{Size: 7}, list(u64(7))},
		reference.FATTR4_LINK_SUPPORT:       {Attributes{LinkSupport: true}, list(1)},
		reference.FATTR4_SYMLINK_SUPPORT:    {Attributes{SymlinkSupport: true}, list(1)},
		reference.FATTR4_NAMED_ATTR:         {Attributes{NamedAttributes: true}, list(1)},
		reference.FATTR4_FSID:               {Attributes{FSID: FSID{Major: 7, Minor: 8}}, list(u64(7), u64(8))},
		reference.FATTR4_UNIQUE_HANDLES:     {Attributes{UniqueHandles: true}, list(1)},
		reference.FATTR4_LEASE_TIME:         {Attributes{LeaseTime: 7}, list(7)},
		reference.FATTR4_RDATTR_ERROR:       {Attributes{ReadDirError: 7}, list(7)},
		reference.FATTR4_ACLSUPPORT:         {Attributes{ACLSupport: 7}, list(7)},
		reference.FATTR4_CANSETTIME:         {Attributes{CanSetTime: true}, list(1)},
		reference.FATTR4_CASE_INSENSITIVE:   {Attributes{CaseInsensitive: true}, list(1)},
		reference.FATTR4_CASE_PRESERVING:    {Attributes{CasePreserving: true}, list(1)},
		reference.FATTR4_CHOWN_RESTRICTED:   {Attributes{ChownRestricted: true}, list(1)},
		reference.FATTR4_FILEHANDLE:         {Attributes{FileHandle: testHandle}, list("handle")},
		reference.FATTR4_FILEID:             {Attributes{FileID: 7}, list(u64(7))},
		reference.FATTR4_FILES_AVAIL:        {Attributes{FilesAvailable: 7}, list(u64(7))},
		reference.FATTR4_FILES_FREE:         {Attributes{FilesFree: 7}, list(u64(7))},
		reference.FATTR4_FILES_TOTAL:        {Attributes{FilesTotal: 7}, list(u64(7))},
		reference.FATTR4_HOMOGENEOUS:        {Attributes{Homogeneous: true}, list(1)},
		reference.FATTR4_MAXFILESIZE:        {Attributes{MaxFileSize: 7}, list(u64(7))},
		reference.FATTR4_MAXLINK:            {Attributes{MaxLink: 7}, list(7)},
		reference.FATTR4_MAXNAME:            {Attributes{MaxName: 7}, list(7)},
		reference.FATTR4_MAXREAD:            {Attributes{MaxRead: 7}, list(u64(7))},
		reference.FATTR4_MAXWRITE:           {Attributes{MaxWrite: 7}, list(u64(7))},
		reference.FATTR4_MODE:               {Attributes{Mode: 7}, list(7)},
		reference.FATTR4_NO_TRUNC:           {Attributes{NoTruncate: true}, list(1)},
		reference.FATTR4_NUMLINKS:           {Attributes{LinkCount: 7}, list(7)},
		reference.FATTR4_OWNER:              {Attributes{Owner: "7"}, list("7")},
		reference.FATTR4_OWNER_GROUP:        {Attributes{OwnerGroup: "7"}, list("7")},
		reference.FATTR4_RAWDEV:             {Attributes{RawDevice: DeviceNumber{Major: 7, Minor: 8}}, list(7, 8)},
		reference.FATTR4_SPACE_AVAIL:        {Attributes{SpaceAvailable: 7}, list(u64(7))},
		reference.FATTR4_SPACE_FREE:         {Attributes{SpaceFree: 7}, list(u64(7))},
		reference.FATTR4_SPACE_TOTAL:        {Attributes{SpaceTotal: 7}, list(u64(7))},
		reference.FATTR4_SPACE_USED:         {Attributes{SpaceUsed: 7}, list(u64(7))},
		reference.FATTR4_TIME_ACCESS:        {Attributes{TimeAccess: testTime}, list(timestamp)},
		reference.FATTR4_TIME_ACCESS_SET:    {Attributes{TimeAccessSet: SetTime{}}, list(0)},
		reference.FATTR4_TIME_DELTA:         {Attributes{TimeDelta: testTime}, list(timestamp)},
		reference.FATTR4_TIME_METADATA:      {Attributes{TimeMetadata: testTime}, list(timestamp)},
		reference.FATTR4_TIME_MODIFY:        {Attributes{TimeModify: testTime}, list(timestamp)},
		reference.FATTR4_TIME_MODIFY_SET:    {Attributes{TimeModifySet: SetTime{IsClientTime: true, Time: testTime}}, list(1, timestamp)},
		reference.FATTR4_MOUNTED_ON_FILEID:  {Attributes{MountedOnFileID: 7}, list(u64(7))},
		reference.FATTR4_FS_LAYOUT_TYPES:    {Attributes{FSLayoutTypes: []LayoutType{LayoutTypeFlexFiles}}, list(1, 4)},
		reference.FATTR4_LAYOUT_BLKSIZE:     {Attributes{LayoutBlockSize: 7}, list(7)},
		reference.FATTR4_SUPPATTR_EXCLCREAT: {Attributes{SupportedExclusiveCreate: Bitmap{7}}, list(1, 7)},
		reference.FATTR4_CHANGE_ATTR_TYPE:   {Attributes{ChangeAttributeType: 7}, list(7)},
		reference.FATTR4_ACL:                {Attributes{ACL: []acl.ACE{{Type: 1, Flags: 2, AccessMask: 3, Who: "7"}}}, list(1, &reference.Nfsace4{Type: 1, Flag: 2, AccessMask: 3, Who: "7"})},
		81:                                  {Attributes{ModeUmask: ModeUmask{Mode: 7, Umask: 8}}, list(7, 8)},
		AttrHasUnfinishedWrites:             {Attributes{HasUnfinishedWrites: true}, list(1)},
		AttrIsAudited:                       {Attributes{IsAudited: true}, list(1)},
		AttrACLExtension:                    {Attributes{}, list("")},
		AttrAccessACL:                       {Attributes{AccessACL: "7"}, list("7")},
		AttrDefaultACL:                      {Attributes{DefaultACL: "7"}, list("7")},
		82:                                  {Attributes{XattrSupport: true}, list(1)},
	} {
		tested.Set(number)
		testCase.value.Mask.Set(number)
		mask := make([]uint32, number/32+1)
		mask[number/32] = 1 << (number % 32)
		expected := reference.Fattr4{Attrmask: mask, AttrVals: xdrtest.Concatenate(t, testCase.fields...)}
		xdrtest.RequireEncoding(t, xdrtest.Encode(t, &expected), &testCase.value)
	}
	require.Equal(t, KnownAttributes, tested)
}

func TestUnknownAttributeIsDistinguishable(t *testing.T) {
	for _, mask := range [][]uint32{{1 << reference.FATTR4_ARCHIVE}, {6: 1}} {
		var decoded Attributes
		require.NoError(t, xdr.Unmarshal(xdrtest.Encode(t, &reference.Fattr4{Attrmask: mask, AttrVals: make([]byte, 4)}), &decoded))
		require.True(t, decoded.HasUnknown())
	}
}

func TestDirectoryPageRespectsMaxCount(t *testing.T) {
	entry := DirectoryEntry{Cookie: 3, Name: "name", Attributes: testAttributes}
	expected := xdr.Marshal(&ReadDirResult{CookieVerifier: testVerifier, Entries: []DirectoryEntry{entry, entry}})
	page := DirectoryPage{MaxCount: uint32(len(expected)), CookieVerifier: testVerifier}
	for page.AddEntry(&entry) {
	}
	require.Equal(t, expected, xdr.Marshal(&page))

	page = DirectoryPage{MaxCount: uint32(len(expected) - 1)}
	for page.AddEntry(&entry) {
	}
	require.Equal(t, 1, page.Len())
}

func TestStatusNamesMatchIndependentImplementation(t *testing.T) {
	for status, name := range reference.Nfsstat4_name {
		require.EqualError(t, Status(status), name)
	}
}

func TestErrnoConvertsInBothDirections(t *testing.T) {
	for _, mapping := range errnoMappings {
		require.Equal(t, mapping.errno, ToStatus(fmt.Errorf("wrapped: %w", mapping.errno)).Errno())
	}
	require.Equal(t, ErrStale, ToStatus(syscall.ESTALE))
	require.Equal(t, ErrGrace, ToStatus(fmt.Errorf("wrapped: %w", ErrGrace)))
	require.Equal(t, ErrServerFault, ToStatus(errors.New("other")))
	require.Equal(t, OK, ToStatus(nil))
	require.Equal(t, syscall.EIO, ErrBadSession.Errno())
}

func TestTimeConversionIsExactAndClamped(t *testing.T) {
	require.Equal(t, Time{Seconds: -1, Nanoseconds: 999_999_999}, NewTime(-1))
	for _, nanoseconds := range []int64{math.MinInt64, -1, 0, 1_500_000_001, math.MaxInt64} {
		require.Equal(t, nanoseconds, NewTime(nanoseconds).UnixNano())
	}
	require.EqualValues(t, math.MaxInt64, Time{Seconds: math.MaxInt64}.UnixNano())
	require.EqualValues(t, math.MinInt64, Time{Seconds: math.MinInt64}.UnixNano())
}

func TestUniversalAddressRoundTrip(t *testing.T) {
	for text, expected := range map[string]NetworkAddress{
		"127.0.0.1:2049": {"tcp", "127.0.0.1.8.1"},
		"[::1]:65535":    {"tcp6", "::1.255.255"},
	} {
		require.Equal(t, expected, NewNetworkAddress(netip.MustParseAddrPort(text)))
		endpoint, err := expected.ParseEndpoint()
		require.NoError(t, err)
		require.Equal(t, text, endpoint.String())
	}
	for _, invalid := range []NetworkAddress{{"udp", "127.0.0.1.8.1"}, {"tcp", "8.1"}, {"tcp", "127.0.0.1"}, {"tcp", "127.0.0.1.256.1"}} {
		_, err := invalid.ParseEndpoint()
		require.Error(t, err, invalid)
	}
}
