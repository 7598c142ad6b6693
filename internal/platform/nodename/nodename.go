// Package nodename normalizes the names of servers and failure domains.
//
// These names are typed separately on each host. If two spellings of one rack
// counted as two failure domains, both mirrors of a file could be in that rack.
package nodename

import (
	"cmp"
	"regexp"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

var (
	invisiblePattern = regexp.MustCompile(`\p{Cf}`)
	// tokenPattern matches a number, whose first group omits the leading zeros, or one other character that is no separator.
	tokenPattern = regexp.MustCompile(`0*([0-9]+)|[^\pP\pZ\pC]`)
)

// Clean removes the invisible characters of name and the white space around it.
func Clean(name string) string {
	return strings.TrimSpace(invisiblePattern.ReplaceAllString(name, ""))
}

// GetKey returns a value that is equal for names that differ only in case,
// white space, punctuation, leading zeros or Unicode form.
func GetKey(name string) string {
	var key strings.Builder
	for _, match := range tokenPattern.FindAllStringSubmatch(cases.Fold().String(norm.NFKC.String(Clean(name))), -1) {
		if number := match[1]; number != "" {
			key.WriteString(number + ".") // The terminator distinguishes 1-11 from 11-1.
		} else {
			key.WriteString(match[0])
		}
	}
	// Only the empty name has the empty key, because that domain is shared with no other server.
	return cmp.Or(key.String(), Clean(name))
}
