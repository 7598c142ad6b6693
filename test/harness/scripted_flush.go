package harness

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// linuxPageBytes is the length for which Linux asks in the LAYOUTGET of a flush.
const linuxPageBytes = 4096

// GetContentAttributes returns the size and the change attribute.
func (f *ScriptedFile) GetContentAttributes() (size, change uint64) {
	f.cluster.t.Helper()
	var result nfs4.GetAttrResult
	f.mustCall(newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrChange)}, &result))
	return result.Attributes.Size, result.Attributes.Change
}

// TryGetFlushLayout sends the LAYOUTGET of a Linux mount that has pages to write and no layout.
func (f *ScriptedFile) TryGetFlushLayout() (nfs4.LayoutGetResult, error) {
	return f.requestFlushLayout(f.openStateID)
}

// OvertakeLayoutReturn sends the LAYOUTGET of a flush, but does not record its reply. It returns a function that does.
func (f *ScriptedFile) OvertakeLayoutReturn() (recordReply func(), err error) {
	result, err := f.requestFlushLayout(f.layoutStateID)
	return func() { f.layoutStateID = result.StateID }, err
}

func (f *ScriptedFile) requestFlushLayout(stateID nfs4.StateID) (result nfs4.LayoutGetResult, err error) {
	err = f.call(NewContext(f.cluster.t), newOperation(&nfs4.LayoutGetArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeReadWrite,
		Length: linuxPageBytes, MinimumLength: linuxPageBytes, StateID: stateID, MaxCount: maxLayoutBytes,
	}, &result))
	return result, err
}
