package transfer

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Exclusion is a pattern of rsync's --exclude.
type Exclusion struct {
	// components are patterns of path.Match, or anyComponents.
	components             []string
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
	exclusion := Exclusion{components: strings.Split(negationReplacer.Replace(trimmed), "/"), matchesOnlyDirectories: strings.HasSuffix(pattern, "/")}
	for _, component := range exclusion.components {
		_, err := path.Match(component, "")
		if err != nil || component == "" || component == "." || component == ".." || strings.Contains(component, "[:") ||
			component != anyComponents && strings.Contains(component, anyComponents) {
			return exclusion, fmt.Errorf("pattern %q has the component %q, expected a name with *, ? or [a-z], or ** alone", pattern, component)
		}
	}
	if exclusion.components[len(exclusion.components)-1] == anyComponents {
		exclusion.components = append(exclusion.components, "*") // That selects the contents of a directory, but not the directory.
	}
	if !strings.HasPrefix(pattern, "/") {
		exclusion.components = slices.Insert(exclusion.components, 0, anyComponents)
	}
	return exclusion, nil
}

func matchComponents(patterns, names []string) bool {
	if len(patterns) == 0 || len(names) == 0 {
		return len(patterns) == len(names)
	}
	if patterns[0] == anyComponents {
		return matchComponents(patterns[1:], names) || matchComponents(patterns, names[1:])
	}
	isMatch, _ := path.Match(patterns[0], names[0]) // ParseExclusion has checked the pattern.
	return isMatch && matchComponents(patterns[1:], names[1:])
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
