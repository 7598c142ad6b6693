package nfs3

import (
	"io"
	"testing"

	reference "github.com/buildbarn/go-xdr/pkg/protocols/nfsv3"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr/xdrtest"
)

type sample struct {
	value    xdr.Value
	expected io.WriterTo
}

func getSamples() []sample {
	handle, data, verifier := []byte("handle"), []byte("abcde"), [8]byte{1, 2}
	referenceHandle := reference.NfsFh3{Data: handle}
	attributes := Attributes{
		Type: TypeRegular, Mode: 2, LinkCount: 3, UID: 4, GID: 5, Size: 6, SpaceUsed: 7, DeviceMajor: 8, DeviceMinor: 9,
		FSID: 10, FileID: 11, AccessTime: Time{12, 13}, ModifyTime: Time{Seconds: 14}, ChangeTime: Time{Seconds: 15},
	}
	referenceAttributes := reference.Fattr3{
		Type: reference.NF3REG, Mode: 2, Nlink: 3, Uid: 4, Gid: 5, Size: 6, Used: 7,
		Rdev: reference.Specdata3{Specdata1: 8, Specdata2: 9}, Fsid: 10, Fileid: 11,
		Atime: reference.Nfstime3{Seconds: 12, Nseconds: 13},
		Mtime: reference.Nfstime3{Seconds: 14}, Ctime: reference.Nfstime3{Seconds: 15},
	}
	absent := &reference.PostOpAttr_FALSE{}
	consistency := reference.WccData{Before: &reference.PreOpAttr_FALSE{}, After: absent}
	return []sample{
		{&ReadArgs{FileHandle: handle, Offset: 1, Count: 2}, &reference.Read3args{File: referenceHandle, Offset: 1, Count: 2}},
		{&ReadResult{Attributes: &attributes, EOF: true, Data: data}, &reference.Read3res_NFS3_OK{Resok: reference.Read3resok{
			FileAttributes: &reference.PostOpAttr_TRUE{Attributes: referenceAttributes}, Count: 5, Eof: true, Data: data}}},
		{&ReadResult{Status: ErrJukebox}, &reference.Read3res_default{
			Status: reference.NFS3ERR_JUKEBOX, Resfail: reference.Read3resfail{FileAttributes: absent}}},
		{&WriteArgs{FileHandle: handle, Offset: 1, Stability: FileSync, Data: data},
			&reference.Write3args{File: referenceHandle, Offset: 1, Count: 5, Stable: reference.FILE_SYNC, Data: data}},
		{&WriteResult{Count: 5, Stability: DataSync, Verifier: verifier}, &reference.Write3res_NFS3_OK{
			Resok: reference.Write3resok{FileWcc: consistency, Count: 5, Committed: reference.DATA_SYNC, Verf: verifier}}},
		{&WriteResult{Status: ErrAccess, Consistency: CacheConsistency{Before: &PreviousAttributes{Size: 1, ModifyTime: Time{Seconds: 2}}}},
			&reference.Write3res_default{Status: reference.NFS3ERR_ACCES, Resfail: reference.Write3resfail{FileWcc: reference.WccData{
				Before: &reference.PreOpAttr_TRUE{Attributes: reference.WccAttr{Size: 1, Mtime: reference.Nfstime3{Seconds: 2}}},
				After:  absent}}}},
		{&CommitArgs{FileHandle: handle, Offset: 1, Count: 2}, &reference.Commit3args{File: referenceHandle, Offset: 1, Count: 2}},
		{&CommitResult{Verifier: verifier},
			&reference.Commit3res_NFS3_OK{Resok: reference.Commit3resok{FileWcc: consistency, Verf: verifier}}},
		{&CommitResult{Status: ErrIO},
			&reference.Commit3res_default{Status: reference.NFS3ERR_IO, Resfail: reference.Commit3resfail{FileWcc: consistency}}},
	}
}

func TestMessagesMatchIndependentImplementation(t *testing.T) {
	for _, sample := range getSamples() {
		xdrtest.RequireEncoding(t, xdrtest.Encode(t, sample.expected), sample.value)
	}
}

func TestInconsistentWriteIsRejected(t *testing.T) {
	for name, input := range map[string][]byte{
		"count":     xdrtest.Concatenate(t, "handle", uint64(0), 4, 0, "abcde"),
		"stability": xdrtest.Concatenate(t, "handle", uint64(0), 5, 3, "abcde"),
	} {
		require.ErrorIs(t, xdr.Unmarshal(input, new(WriteArgs)), xdr.ErrInvalidValue, name)
	}
}

func TestStatusIsAnErrorUnlessOK(t *testing.T) {
	require.NoError(t, OK.Err())
	require.EqualError(t, ErrAccess.Err(), "NFS3ERR_ACCES")
	require.EqualError(t, Status(3).Err(), "NFSv3 status 3")
}

func FuzzDecode(f *testing.F) {
	samples := getSamples()
	for index, sample := range samples {
		f.Add(uint8(index), xdr.Marshal(sample.value))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		xdrtest.CheckDecoder(t, input, samples[int(index)%len(samples)].value)
	})
}
