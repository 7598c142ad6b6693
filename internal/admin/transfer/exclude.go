package transfer

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/namepattern"
)

// Exclusion is a pattern of rsync's --exclude.
type Exclusion struct {
	// components has nil for anyComponents.
	components             []namepattern.Pattern
	matchesOnlyDirectories bool
}

// anyComponents matches any number of components.
const anyComponents = "**"

// negationReplacer converts negated classes to the syntax of path.Match, and skips escaped characters.
var negationReplacer = strings.NewReplacer(`\\`, `\\`, `\[`, `\[`, "[!", "[^")

// ParseExclusion parses a pattern that matches the last components of a path. With a leading "/" it must match
// the whole path, and with a trailing one it matches only directories.
func ParseExclusion(pattern string) (Exclusion, error) {
	if pattern == "!" || strings.HasPrefix(pattern, "- ") || strings.HasPrefix(pattern, "+ ") {
		return Exclusion{}, fmt.Errorf("pattern %q is a filter rule of rsync, expected a name", pattern)
	}
	trimmed := strings.Trim(pattern, "/")
	if !strings.ContainsAny(pattern, "*?[") {
		trimmed = strings.ReplaceAll(trimmed, `\`, `\\`) // As in rsync, a backslash escapes only in a pattern with a wildcard.
	}
	exclusion := Exclusion{matchesOnlyDirectories: strings.HasSuffix(pattern, "/")}
	components := strings.Split(negationReplacer.Replace(trimmed), "/")
	if components[len(components)-1] == anyComponents {
		components = append(components, "*") // That selects the contents of a directory, but not the directory.
	}
	if !strings.HasPrefix(pattern, "/") {
		components = slices.Insert(components, 0, anyComponents)
	}
	for _, component := range components {
		parsed, err := namepattern.Parse(component)
		if err != nil || component == "" || component == "." || component == ".." || strings.Contains(component, "[:") ||
			component != anyComponents && strings.Contains(component, anyComponents) {
			return exclusion, fmt.Errorf("pattern %q has the component %q, expected a name with *, ? or [a-z], or ** alone", pattern, component)
		}
		if component == anyComponents {
			parsed = nil
		}
		exclusion.components = append(exclusion.components, parsed)
	}
	return exclusion, nil
}

func matchComponents(patterns []namepattern.Pattern, names []string) bool {
	if len(patterns) == 0 || len(names) == 0 {
		return len(patterns) == len(names)
	}
	if patterns[0] == nil {
		return matchComponents(patterns[1:], names) || matchComponents(patterns, names[1:])
	}
	return patterns[0].Matches(names[0]) && matchComponents(patterns[1:], names[1:])
}

// isExcluded takes the components of a path from the parent of its source argument, or from that argument if it ends in "/.".
func (c *copier) isExcluded(components []string, isDirectory bool) bool {
	return slices.ContainsFunc(c.options.Exclusions, func(exclusion Exclusion) bool {
		return (isDirectory || !exclusion.matchesOnlyDirectories) && matchComponents(exclusion.components, components)
	})
}

// listComponents returns the argument of isExcluded for source. parent is nil for an argument of Copy.
func listComponents(source entry, parent *pendingDirectory) []string {
	name := path.Base(source.Path)
	if parent != nil {
		return appendComponent(parent.components, name)
	}
	if name == "/" || name == "." || name == ".." {
		return nil
	}
	return []string{name}
}

func appendComponent(components []string, name string) []string {
	return append(slices.Clip(components), name)
}
