package recovery

import (
	"errors"
	"fmt"
)

// The preconditions of a copy that can fail.
var (
	ErrEvidenceNotDurable = errors.New("the evidence is not durable")
	ErrWriterNotFenced    = errors.New("an old writer is not fenced")
	ErrWriteIntentOpen    = errors.New("a write intent is open")
)

// StartCopy returns nil if a planned copy may be sent now. Every copy passes
// here, whether for a repair, a drain or a scrub, and needs all of:
//
//  1. The evidence, and the release of every intent, are durable.
//  2. Every old writer is fenced on the source and on the target.
//  3. The file has no write intent.
//
// The copy to an extra mirror has no evidence. Its cause is the durable record of that mirror.
//
// No intent is granted from here until ApplyCopy. Both data servers check the
// epoch again for every block.
func (p *repairPlanner) StartCopy(planned Copy) error {
	isExtra := p.findExtra(func(extra *Mirror) bool { return extra.Serial == planned.Target.Object.Serial && !extra.IsComplete() }) != nil
	if p.Evidence == 0 && !isExtra || p.durableVersion < p.version {
		return fmt.Errorf("file %d: evidence %q, version %d, durable version %d: %w",
			p.ID, p.Evidence, p.version, p.durableVersion, ErrEvidenceNotDurable)
	}
	for _, location := range []Location{planned.Source, planned.Target} {
		mirror := p.findMirrorBySerial(location.Object.Serial)
		if mirror == nil || mirror.round.fenceEpoch != planned.Epoch || planned.Epoch <= p.GrantEpoch {
			return fmt.Errorf("object %v: copy epoch %d, writer epoch %d: %w",
				location.Object, planned.Epoch, p.GrantEpoch, ErrWriterNotFenced)
		}
	}
	if p.HasIntent() {
		return fmt.Errorf("file %d: client %d: %w", p.ID, p.Intent.Client, ErrWriteIntentOpen)
	}
	p.round.startCopy(p.environment.Now())
	return nil
}
