package fsclient

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// maxSymlinkCount bounds the symbolic links followed for one path, as Linux does.
	maxSymlinkCount = 40
	// maxLocationDepth bounds the LOOKUP operations that precede a request.
	maxLocationDepth = 12
)

type refusesSymlinksKey struct{}

// WithoutSymlinks returns a context whose calls give ELOOP where they would follow a symbolic link.
func WithoutSymlinks(ctx context.Context) context.Context {
	return context.WithValue(ctx, refusesSymlinksKey{}, true)
}

func refusesSymlinks(ctx context.Context) bool { return ctx.Value(refusesSymlinksKey{}) != nil }

// location names a file as a handle and the names to look up from it. The
// lookups travel in the same compound as the request, and fail at a symbolic link.
type location struct {
	base       Handle
	components []string
}

// appendTo appends the operations that make l the current filehandle.
func (l location) appendTo(compound *nfs4client.Compound) {
	compound.Add(&nfs4.PutFHArgs{FileHandle: nfs4.FileHandle(l.base)}, nil)
	for _, component := range l.components {
		appendLookup(compound, component)
	}
}

func appendLookup(compound *nfs4client.Compound, name string) {
	switch name {
	case ".":
	case "..":
		compound.Add(&nfs4.LookupParentArgs{}, nil)
	default:
		compound.Add(&nfs4.LookupArgs{Name: name}, nil)
	}
}

func isDotName(name string) bool { return name == "." || name == ".." }

func splitPath(name string) []string {
	return slices.DeleteFunc(strings.Split(name, "/"), func(component string) bool {
		return component == "" || component == "."
	})
}

// requiresDirectory reports whether name ends in "/" or "/.", so that it cannot refer to any other node.
func requiresDirectory(name string) bool {
	return strings.HasSuffix(name, "/") || endsInDot(name)
}

func endsInDot(name string) bool { return strings.HasSuffix(strings.TrimRight(name, "/"), "/.") }

// locate returns a location for components. If followSymlinks is set, or one
// compound cannot express the path, it resolves them step by step.
func (c *Client) locate(ctx context.Context, components []string, followSymlinks bool) (location, error) {
	if !followSymlinks && len(components) <= maxLocationDepth && !slices.Contains(components, "..") {
		return location{c.root, components}, nil
	}
	current := c.root
	for symlinkCount := 0; len(components) > 0; {
		name := components[0]
		attributes, err := c.Lookup(ctx, current, name)
		if err != nil {
			return location{}, err
		}
		components = components[1:]
		if !attributes.isSymlink() {
			current = attributes.Handle
			continue
		}
		if symlinkCount++; symlinkCount > maxSymlinkCount || refusesSymlinks(ctx) {
			return location{}, syscall.ELOOP
		}
		target, err := c.ReadlinkHandle(ctx, attributes.Handle)
		if errors.Is(err, syscall.ESTALE) {
			target, err = name, nil // The link was replaced, so its name is looked up again.
		}
		if err != nil {
			return location{}, err
		}
		if strings.HasPrefix(target, "/") {
			current = c.root
		}
		components = append(splitPath(target), components...)
	}
	return location{base: current}, nil
}

// locateParent returns the directory that contains name, and the last
// component. The last component of the root is ".".
func (c *Client) locateParent(ctx context.Context, name string, followSymlinks bool) (location, string, error) {
	if name == "" {
		return location{}, "", syscall.ENOENT
	}
	components := splitPath(name)
	if len(components) == 0 {
		return location{base: c.root}, ".", nil
	}
	lastIndex := len(components) - 1
	parent, err := c.locate(ctx, components[:lastIndex], followSymlinks)
	return parent, components[lastIndex], err
}

// retryFollowingSymlinks runs operation on the assumption that its paths
// contain no symbolic link, and once more if the error suggests that one does.
func retryFollowingSymlinks(operation func(followSymlinks bool) error) error {
	err := operation(false)
	if errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.ENOTDIR) {
		return operation(true)
	}
	return err
}

// runInParent runs operation on the last component of name.
func (c *Client) runInParent(ctx context.Context, name string, operation func(parent location, leaf string) error) error {
	return retryFollowingSymlinks(func(followSymlinks bool) error {
		parent, leaf, err := c.locateParent(ctx, name, followSymlinks)
		if err != nil {
			return err
		}
		return operation(parent, leaf)
	})
}

// resolveLeaf returns the attributes of name without following a final symbolic link.
func (c *Client) resolveLeaf(ctx context.Context, name string) (attributes Attributes, err error) {
	if requiresDirectory(name) {
		if attributes, err = c.resolve(ctx, strings.Join(append([]string{"."}, splitPath(name)...), "/")); err == nil && !attributes.IsDir() {
			return Attributes{}, syscall.ENOTDIR
		}
		return attributes, err
	}
	err = c.runInParent(ctx, name, func(parent location, leaf string) error {
		attributes, err = c.lookup(ctx, parent, leaf)
		return err
	})
	return attributes, err
}

// resolve returns the attributes of name, following every symbolic link.
func (c *Client) resolve(ctx context.Context, name string) (Attributes, error) {
	attributes, err := c.resolveLeaf(ctx, name)
	if err != nil || !attributes.isSymlink() {
		return attributes, err
	}
	for {
		target, err := c.locate(ctx, splitPath(name), true)
		if err != nil {
			return Attributes{}, err
		}
		// After a deletion, the link can lead to another file.
		if attributes, err = c.GetAttributes(ctx, target.base); !errors.Is(err, syscall.ESTALE) {
			return attributes, err
		}
	}
}

// followSymlink returns the path that the symbolic link at name points to, or
// name itself if it is no longer a symbolic link.
func (c *Client) followSymlink(ctx context.Context, name string) (string, error) {
	attributes, err := c.resolveLeaf(ctx, name)
	if err != nil || !attributes.isSymlink() {
		return name, err
	}
	if refusesSymlinks(ctx) {
		return name, syscall.ELOOP
	}
	target, err := c.ReadlinkHandle(ctx, attributes.Handle)
	if errors.Is(err, syscall.ESTALE) {
		return name, nil
	}
	if err != nil || strings.HasPrefix(target, "/") {
		return target, err
	}
	components := splitPath(name)
	components[len(components)-1] = target
	return strings.Join(components, "/"), nil
}
