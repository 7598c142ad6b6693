package nfsserver

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (c *testClient) readAttributes(file object.FileID, numbers ...uint32) nfs4.Attributes {
	c.t.Helper()
	var result nfs4.GetAttrResult
	c.mustCallOnFile(file, &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(numbers...)}, &result)
	return result.Attributes
}

func TestEveryAdvertisedAttributeIsReadable(t *testing.T) {
	client := newTestServer(t).connect("client")
	for _, client.minorVersion = range []uint32{1, 2} {
		var result nfs4.GetAttrResult
		requested := nfs4.Bitmap{^uint32(0), ^uint32(0), ^uint32(0)}.Subtract(nfs4.WriteOnlyAttributes)
		client.mustCallOnFile(namespace.RootID, &nfs4.GetAttrArgs{Mask: requested}, &result)
		actual := result.Attributes
		require.Equal(t, actual.SupportedAttributes.Subtract(nfs4.WriteOnlyAttributes), actual.Mask)
		require.Equal(t, client.minorVersion == 2, actual.XattrSupport)
		require.Equal(t, []nfs4.LayoutType{nfs4.LayoutTypeFlexFiles}, actual.FSLayoutTypes)
		require.EqualValues(t, 1<<20, actual.MaxWrite)
		require.EqualValues(t, 90, actual.LeaseTime)
		require.EqualValues(t, 1<<39, actual.SpaceAvailable)
		require.EqualValues(t, 1, actual.FilesTotal-actual.FilesFree)
		require.EqualValues(t, testHandles.Encode(namespace.RootID), actual.FileHandle)
	}
}

func TestSetAttributesAreReadBack(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	beforeEpoch := nfs4.Time{Seconds: -3, Nanoseconds: 999_999_999}
	mask := nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMode, nfs4.AttrOwner, nfs4.AttrOwnerGroup, nfs4.AttrTimeAccessSet, nfs4.AttrTimeModifySet)
	var result nfs4.SetAttrResult
	client.mustCallOnFile(file, &nfs4.SetAttrArgs{Attributes: nfs4.Attributes{
		Mask: mask, Size: 5000, Mode: 0o4750, Owner: "7", OwnerGroup: "8",
		TimeModifySet: nfs4.SetTime{IsClientTime: true, Time: beforeEpoch},
	}}, &result)
	require.Equal(t, mask, result.AttributesSet)

	expected := nfs4.Attributes{
		Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrMode, nfs4.AttrOwner, nfs4.AttrOwnerGroup, nfs4.AttrTimeModify),
		Size: 5000, Mode: 0o4750, Owner: "7", OwnerGroup: "8", TimeModify: beforeEpoch,
	}
	require.Equal(t, nfs4.OK, client.callOnFile(file, &nfs4.VerifyArgs{Attributes: expected}, nil))
	require.Equal(t, nfs4.ErrSame, client.callOnFile(file, &nfs4.NVerifyArgs{Attributes: expected}, nil))
	expected.Size++
	require.Equal(t, nfs4.ErrNotSame, client.callOnFile(file, &nfs4.VerifyArgs{Attributes: expected}, nil))
	require.Equal(t, nfs4.OK, client.callOnFile(file, &nfs4.NVerifyArgs{Attributes: expected}, nil))
	expected.Mask.Set(nfs4.AttrReadDirError)
	require.Equal(t, nfs4.ErrInval, client.callOnFile(file, &nfs4.VerifyArgs{Attributes: expected}, nil))
}

func TestInvalidSetAttrChangesNothingAndRecallsNothing(t *testing.T) {
	server := newTestServer(t)
	client := server.connectUser("client", 1000)
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	before := client.readAttributes(file, nfs4.AttrChange)
	for _, test := range []struct {
		number     uint32
		attributes nfs4.Attributes
		expected   nfs4.Status
	}{
		{nfs4.AttrLinkCount, nfs4.Attributes{}, nfs4.ErrInval},
		{nfs4.AttrMode, nfs4.Attributes{Mode: 0o10000}, nfs4.ErrInval},
		{nfs4.AttrOwner, nfs4.Attributes{Owner: "user@example"}, nfs4.ErrBadOwner},
		{nfs4.AttrOwnerGroup, nfs4.Attributes{OwnerGroup: "4294967295"}, nfs4.ErrBadOwner},
		{nfs4.AttrSize, nfs4.Attributes{Size: object.MaxLength + 1}, nfs4.ErrFBig},
		{nfs4.AttrSize, nfs4.Attributes{}, nfs4.ErrAccess},
		{nfs4.AttrTimeModifySet, nfs4.Attributes{TimeModifySet: nfs4.SetTime{IsClientTime: true}}, nfs4.ErrPerm},
		{nfs4.AttrTimeAccessSet, nfs4.Attributes{
			TimeAccessSet: nfs4.SetTime{IsClientTime: true, Time: nfs4.Time{Nanoseconds: 1e9}},
		}, nfs4.ErrInval},
	} {
		test.attributes.Mask = nfs4.NewBitmap(test.number)
		status := client.callOnFile(file, &nfs4.SetAttrArgs{Attributes: test.attributes}, nil)
		require.Equal(t, test.expected, status, "attribute %d", test.number)
	}
	require.Equal(t, before, client.readAttributes(file, nfs4.AttrChange))
	require.Empty(t, server.fake.getCalls("SetAttributes"))
}

func TestOnlySizeAndExplicitModifyTimeInvolveLayouts(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	setAttributes := func(attributes nfs4.Attributes) (layoutCallCount int) {
		client.mustCallOnFile(file, &nfs4.SetAttrArgs{Attributes: attributes}, nil)
		return len(server.fake.getCalls("SetAttributes"))
	}
	modifyTime := nfs4.NewBitmap(nfs4.AttrTimeModifySet)
	require.Equal(t, 0, setAttributes(nfs4.Attributes{Mask: modifyTime}))
	require.Equal(t, 1, setAttributes(nfs4.Attributes{Mask: modifyTime, TimeModifySet: nfs4.SetTime{IsClientTime: true}}))
	require.Equal(t, 2, setAttributes(nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrSize)}))
	require.NotZero(t, client.readAttributes(file, nfs4.AttrTimeModify).TimeModify, "a truncation updates the time")
}

func TestSizeAndChangeAreWithheldFromHolderOfStaleLayout(t *testing.T) {
	server := newTestServer(t)
	server.fake.attributeError = nfs4.ErrDelay
	client := server.connect("client")
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	for _, number := range []uint32{nfs4.AttrSize, nfs4.AttrChange} {
		mask := nfs4.NewBitmap(number)
		require.Equal(t, nfs4.ErrDelay, client.callOnFile(file, &nfs4.GetAttrArgs{Mask: mask}, nil))
		require.Equal(t, nfs4.ErrDelay, client.callOnFile(file, &nfs4.VerifyArgs{Attributes: nfs4.Attributes{Mask: mask}}, nil))
		require.Equal(t, nfs4.ErrDelay, client.callOnFile(namespace.RootID, &nfs4.ReadDirArgs{MaxCount: 4096, Mask: mask}, nil))
	}
	var result nfs4.SetXattrResult
	client.mustCallOnFile(file, &nfs4.SetXattrArgs{Name: "x"}, &result)
	require.Zero(t, result.ChangeInfo)
	require.EqualValues(t, 0o644, client.readAttributes(file, nfs4.AttrMode).Mode)
}

func TestLookupSucceedsIfFileIsReplacedWhileItsAttributesAreRefreshed(t *testing.T) {
	server := newTestServer(t)
	reader, renamer := server.connect("reader"), server.connect("renamer")
	oldFile := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	server.createInode(namespace.RootID, "new", namespace.TypeRegular, 0o644)
	server.fake.refreshAttributes = func() error {
		assert.Equal(t, nfs4.OK, renamer.callOnFile(namespace.RootID, &nfs4.RenameArgs{OldName: "new", NewName: "file"}, new(nfs4.RenameResult)))
		return syscall.ESTALE
	}
	var result nfs4.GetAttrResult
	reader.mustCall(putFile(namespace.RootID), newOperation(&nfs4.LookupArgs{Name: "file"}, nil),
		newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrFileID)}, &result))
	require.EqualValues(t, oldFile, result.Attributes.FileID)
}

func TestAccessReportsPermissionsByFileType(t *testing.T) {
	server := newTestServer(t)
	client := server.connectUser("client", 1000)
	args := &nfs4.AccessArgs{Access: ^uint32(0)}
	var result nfs4.AccessResult
	client.mustCallOnFile(server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o775), args, &result)
	require.Equal(t, nfs4.AccessResult{
		Supported: fileAccessBits | xattrAccessBits,
		Access:    nfs4.AccessRead | nfs4.AccessExecute | nfs4.AccessXattrRead | nfs4.AccessXattrList,
	}, result)
	client.minorVersion = 1
	client.mustCallOnFile(server.createInode(namespace.RootID, "directory", namespace.TypeDirectory, 0o773), args, &result)
	require.Equal(t, nfs4.AccessResult{Supported: directoryAccessBits, Access: directoryAccessBits &^ nfs4.AccessRead}, result)
}
