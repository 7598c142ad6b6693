package main

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxNamePatternLength bounds the time that the MDS spends on each name.
const maxNamePatternLength = 1024

// findConditions holds the flags of find that select files.
type findConditions struct {
	flags                          *pflag.FlagSet
	namePattern, typeLetter, owner string
	largerThan                     byteSize
	unmodifiedFor, unaccessedFor   time.Duration
	repeatedFlagName               string
}

// registerFlags must precede the definition of any other flag in flags.
func (c *findConditions) registerFlags(flags *pflag.FlagSet) {
	c.flags = flags
	flags.StringVar(&c.namePattern, "name", "", "match the last component of a path with the shell `PATTERN`")
	flags.StringVar(&c.typeLetter, "type", "", "match the type `LETTER` of find(1), such as f, d or l")
	flags.StringVar(&c.owner, "user", "", "match the files of `USER`, an ID or a name that this host knows")
	flags.Var(&c.largerThan, "larger-than", "match the regular files above this size")
	flags.DurationVar(&c.unmodifiedFor, "unmodified-for", 0, "match if the mtime is older than this")
	flags.DurationVar(&c.unaccessedFor, "unaccessed-for", 0, "match if the atime is older than this plus one day, which is its resolution")
	flags.VisitAll(func(flag *pflag.Flag) { flag.Value = conditionValue{flag.Value, flag, c} })
}

// conditionValue detects a second value of flag, which would replace the first and so widen a deletion.
type conditionValue struct {
	pflag.Value
	flag       *pflag.Flag
	conditions *findConditions
}

func (v conditionValue) Set(text string) error {
	if v.flag.Changed {
		v.conditions.repeatedFlagName = v.flag.Name
	}
	return v.Value.Set(text)
}

func (c *findConditions) buildFilter() (filter admin.FileFilter, err error) {
	if c.repeatedFlagName != "" {
		return filter, fmt.Errorf("the condition is repeated, expected --%s at most once", c.repeatedFlagName)
	}
	if c.unmodifiedFor < 0 || c.unaccessedFor < 0 {
		return filter, fmt.Errorf("--unmodified-for %v and --unaccessed-for %v, expected no negative duration", c.unmodifiedFor, c.unaccessedFor)
	}
	if c.flags.Changed("name") {
		if filter.NamePattern, err = convertNamePattern(c.namePattern); err != nil {
			return filter, fmt.Errorf("--name %q: %w", c.namePattern, err)
		}
	}
	for fileType, letter := range letterByFileType {
		if letter == c.typeLetter {
			filter.Type = &fileType
		}
	}
	if c.flags.Changed("type") && filter.Type == nil {
		return filter, fmt.Errorf("--type %q, expected f, d, l, p, s, b or c", c.typeLetter)
	}
	if c.flags.Changed("larger-than") {
		filter.LargerThan = new(uint64(c.largerThan))
	}
	if c.flags.Changed("unmodified-for") {
		filter.UnmodifiedFor = &c.unmodifiedFor
	}
	if c.flags.Changed("unaccessed-for") {
		filter.UnaccessedFor = &c.unaccessedFor
	}
	if c.flags.Changed("user") {
		filter.UID, err = parseUser(c.owner)
	}
	return filter, err
}

var (
	// patternTokenPattern matches an escaped character or a bracket expression.
	patternTokenPattern = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^\]\\])*\]`)
	namedClassPattern   = regexp.MustCompile(`.\[[:.=]`)
)

// convertNamePattern rewrites a shell pattern for path.Match, and refuses the syntax to which that would give another meaning.
func convertNamePattern(pattern string) (converted []byte, err error) {
	if pattern == "" || len(pattern) > maxNamePatternLength || strings.Contains(pattern, "/") {
		return nil, fmt.Errorf("expected 1 to %d bytes without a slash", maxNamePatternLength)
	}
	pattern = patternTokenPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		if namedClassPattern.MatchString(token) {
			err = errors.New("named character classes are not supported, expected a range such as [0-9]")
		}
		if rest, isNegated := strings.CutPrefix(token, "[!"); isNegated {
			return "[^" + rest
		}
		return token
	})
	if err == nil {
		_, err = path.Match(pattern, "")
	}
	return []byte(pattern), err
}
