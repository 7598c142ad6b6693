package clusterkey

import (
	"fmt"
	"slices"
)

// RotationStep is one of the three steps of a rotation. Holders of key files that
// are one step apart accept each other, so hosts can take a step one at a time.
type RotationStep string

// The steps, in order.
const (
	// StepAdd generates the next secret, which is accepted and not yet used.
	StepAdd RotationStep = "add"
	// StepActivate uses the next secret, and still accepts the previous one.
	StepActivate RotationStep = "activate"
	// StepRetire discards the previous secret.
	StepRetire RotationStep = "retire"
)

// advance returns the step that is due and its result.
func (r *Ring) advance() (RotationStep, *Ring) {
	switch {
	case r.next != nil:
		return StepActivate, &Ring{active: r.next, previous: r.active}
	case r.previous != nil:
		return StepRetire, &Ring{active: r.active}
	}
	return StepAdd, &Ring{active: r.active, next: generateSecret()}
}

// Rotate atomically applies step to the key file at path, if it is the step that is due.
func Rotate(path string, step RotationStep) (*Ring, error) {
	ring, err := readRing(path)
	if err != nil {
		return nil, err
	}
	expectedStep, rotated := ring.advance()
	if step != expectedStep {
		return nil, fmt.Errorf("cluster key %s (%v): step %q, expected %q", path, ring, step, expectedStep)
	}
	return rotated, rotated.replaceFile(path)
}

// Reload replaces the Ring with that of the key file at path. It refuses a file
// that skips a step, which would separate this process from the other hosts.
func (k Key) Reload(path string) error {
	ring, err := readRing(path)
	if err != nil {
		return err
	}
	current := k.GetRing()
	if !current.hasSecret(ring.active) || !ring.hasSecret(current.active) {
		return fmt.Errorf("cluster key %s (%v) is more than one step from the key in use (%v); only a restart loads it", path, ring, current)
	}
	ring.retiredCount = current.retiredCount
	for _, secret := range current.ListSecrets() {
		if !ring.hasSecret(secret) {
			ring.retiredCount++
		}
	}
	k.ring.Store(ring)
	return nil
}

func (r *Ring) hasSecret(secret *Secret) bool {
	return slices.ContainsFunc(r.ListSecrets(), func(candidate *Secret) bool { return candidate.value == secret.value })
}
