// Package linkedpath stores the paths of a tree in memory that is linear in its depth.
package linkedpath

import (
	"slices"
	"strings"
)

// Path shares all but its last name with its parent.
type Path struct {
	parent *Path
	name   string
}

// New returns the path of a tree's root.
func New(root string) *Path { return &Path{name: root} }

// Join returns the path of the entry name in p.
func (p *Path) Join(name string) *Path { return &Path{parent: p, name: name} }

// String returns the whole path.
func (p *Path) String() string {
	if p.parent == nil {
		return p.name
	}
	var names []string
	for ; p != nil; p = p.parent {
		names = append(names, strings.TrimSuffix(p.name, "/"))
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}
