package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// The private operations of mirrorfs, in minor version 2. A standard directory
// delegation lasts until it is returned, so a dead holder would block changes for
// a whole lease period. These expire by themselves; see journal/fuse-caching.md.
const (
	OpDelegateDirectory       Opcode = 0x4d460001
	OpCallbackRecallDirectory Opcode = 0x4d460002
)

var (
	privateOperationTypeByOpcode = map[Opcode]operationType{
		OpDelegateDirectory: {"DELEGATE_DIRECTORY", newArgs[DelegateDirectoryArgs]},
	}
	privateCallbackTypeByOpcode = map[Opcode]operationType{
		OpCallbackRecallDirectory: {"CB_RECALL_DIRECTORY", newArgs[CallbackRecallDirectoryArgs]},
	}
)

// PermissionsSubjectName is the name, which no entry has, that stands for a directory's mode and owner.
const PermissionsSubjectName = "."

// DelegateDirectoryArgs asks for a recall before another client removes or
// replaces the entry Name of the current directory. An empty Name stands for the
// directory's attributes, which change with each of its entries. See also PermissionsSubjectName.
type DelegateDirectoryArgs struct {
	Name string
}

// Opcode implements Args.
func (*DelegateDirectoryArgs) Opcode() Opcode { return OpDelegateDirectory }

// CodeXDR implements xdr.Value.
func (v *DelegateDirectoryArgs) CodeXDR(c *xdr.Codec) { xdr.String(c, &v.Name, MaxTextLength) }

// DelegateDirectoryResult is the result of DELEGATE_DIRECTORY.
type DelegateDirectoryResult struct {
	// DurationMilliseconds counts from the sending of the request. 0 is a refusal.
	DurationMilliseconds uint32
}

// CodeXDR implements xdr.Value.
func (v *DelegateDirectoryResult) CodeXDR(c *xdr.Codec) { xdr.Uint32(c, &v.DurationMilliseconds) }

// CallbackRecallDirectoryArgs ends a delegation. The reply returns it.
type CallbackRecallDirectoryArgs struct {
	FileHandle FileHandle
	Name       string
}

// Opcode implements Args.
func (*CallbackRecallDirectoryArgs) Opcode() Opcode { return OpCallbackRecallDirectory }

// CodeXDR implements xdr.Value.
func (v *CallbackRecallDirectoryArgs) CodeXDR(c *xdr.Codec) {
	v.FileHandle.CodeXDR(c)
	xdr.String(c, &v.Name, MaxTextLength)
}

// AppendChangedSubjects appends the subjects of delegations that an operation can
// change. makeSubject receives a name as in DelegateDirectoryArgs, which belongs
// to the saved or to the current filehandle.
func AppendChangedSubjects[S any](subjects []S, arguments Args, makeSubject func(isSaved bool, name string) S) []S {
	switch args := arguments.(type) {
	case *OpenArgs:
		if !args.Create {
			return subjects
		}
	case *RemoveArgs:
		subjects = append(subjects, makeSubject(false, args.Name))
	case *RenameArgs:
		subjects = append(subjects, makeSubject(true, args.OldName), makeSubject(true, ""), makeSubject(false, args.NewName))
	case *SetAttrArgs:
		subjects = append(subjects, makeSubject(false, PermissionsSubjectName))
	case *CreateArgs, *LinkArgs, *SetXattrArgs, *RemoveXattrArgs:
	default:
		return subjects
	}
	return append(subjects, makeSubject(false, ""))
}
