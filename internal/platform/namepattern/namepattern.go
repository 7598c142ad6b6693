// Package namepattern matches file names as path.Match does, except that * never ends inside a UTF-8 character.
package namepattern

import (
	"path"
	"regexp"
	"strings"
	"unicode/utf8"
)

// elementPattern matches a class, an escaped character or a single one.
var elementPattern = regexp.MustCompile(`(?s)\[(?:\\.|[^\]\\])*\]|\\.|.`)

// Pattern has the elements of a pattern. Each one but "*" matches one character.
type Pattern []string

// Parse takes the syntax of path.Match.
func Parse(text string) (Pattern, error) {
	_, err := path.Match(text, "")
	return elementPattern.FindAllString(text, -1), err
}

// Matches reports whether the pattern matches all of name.
func (p Pattern) Matches(name string) bool {
	// After a mismatch, the latest * takes one more character of starName.
	var starPattern Pattern
	var starName string
	hasStar := false
	for name != "" {
		_, size := utf8.DecodeRuneInString(name)
		switch {
		case len(p) > 0 && p[0] == "*":
			p, starPattern, starName, hasStar = p[1:], p[1:], name, true
		case len(p) > 0 && matchesCharacter(p[0], name[:size]):
			p, name = p[1:], name[size:]
		case hasStar:
			_, size = utf8.DecodeRuneInString(starName)
			starName = starName[size:]
			p, name = starPattern, starName
		default:
			return false
		}
	}
	return strings.Trim(strings.Join(p, ""), "*") == ""
}

func matchesCharacter(element, character string) bool {
	isMatch, _ := path.Match(element, character) // A malformed element matches nothing.
	return isMatch
}
