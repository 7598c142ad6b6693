// Package configfile sets command-line flags from a TOML file. A key is the
// name of a flag. Top-level keys set global flags, and a table such as [mds]
// sets the flags of the command with that name.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// setting is one key of a file.
type setting struct {
	line int
	// key starts with the names of its table, if it has one.
	key []string
	// values has one element for each element of an array.
	values []string
}

// Apply sets the flags of command that the command line did not set. It refuses
// an unknown key in any table, and each error names the line and the key.
func Apply(path string, command *cobra.Command) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Windows editors save UTF-16, or UTF-8 with a byte order mark.
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	settings, err := parseSettings(content)
	if err != nil {
		return fmt.Errorf("%s:%w", path, err)
	}
	for _, setting := range settings {
		if err := setting.apply(command); err != nil {
			return fmt.Errorf("%s:%d: key %s: %w", path, setting.line, strings.Join(setting.key, "."), err)
		}
	}
	return nil
}

func (s setting) apply(command *cobra.Command) error {
	tableNames, flagName := s.key[:len(s.key)-1], s.key[len(s.key)-1]
	root := command.Root()
	owner, unusedNames, err := root.Find(tableNames)
	if err != nil || len(unusedNames) > 0 {
		return fmt.Errorf("%s has no command %q", root.Name(), strings.Join(tableNames, " "))
	}
	flag := owner.LocalFlags().Lookup(flagName)
	if flag == nil {
		if owner != root && root.PersistentFlags().Lookup(flagName) != nil {
			return errors.New("a global flag belongs before the first table")
		}
		if hyphenated := strings.ReplaceAll(strings.ToLower(flagName), "_", "-"); owner.Flag(hyphenated) != nil {
			return fmt.Errorf("unknown key, expected %s", hyphenated)
		}
		return fmt.Errorf("%s has no flag --%s", owner.CommandPath(), flagName)
	}
	if _, isList := flag.Value.(pflag.SliceValue); !isList && len(s.values) != 1 {
		return fmt.Errorf("%d values, expected 1", len(s.values))
	}
	if len(s.values) == 0 {
		return errors.New("empty array, expected at least 1 value; remove the key to select the default")
	}
	if flag.Changed || owner != root && owner != command {
		return nil
	}
	for _, value := range s.values {
		if err := command.Flags().Set(flagName, value); err != nil {
			return err
		}
	}
	return nil
}

// parseSettings returns errors that start with a line number, where it is known.
func parseSettings(content []byte) ([]setting, error) {
	// Unlike the parser below, Unmarshal also refuses duplicate keys.
	if err := toml.Unmarshal(content, &map[string]any{}); err != nil {
		if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := decodeError.Position()
			// The library names only the first byte of a character, such as a pasted no-break space or typographic quote.
			if character := findCharacter(content, line, column); character >= utf8.RuneSelf && character != utf8.RuneError {
				return nil, fmt.Errorf("%d: non-ASCII character %#U: %w", line, character, err)
			}
			return nil, fmt.Errorf("%d: %w", line, err)
		}
		return nil, fmt.Errorf(" %w", err)
	}
	var parser unstable.Parser
	parser.Reset(content)
	var settings []setting
	var tableNames []string
	for parser.NextExpression() {
		expression := parser.Expression()
		var names []string
		var line int
		for parts := expression.Key(); parts.Next(); {
			names, line = append(names, string(parts.Node().Data)), parser.Shape(parts.Node().Raw).Start.Line
		}
		if expression.Kind == unstable.ArrayTable {
			return nil, fmt.Errorf("%d: list of tables [[%[2]s]], expected one table [%[2]s] with an array for each repeated key", line, strings.Join(names, "."))
		}
		if expression.Kind != unstable.KeyValue {
			tableNames = names
			continue
		}
		values, err := flattenValue(expression.Value())
		if err != nil {
			return nil, fmt.Errorf("%d: key %s: %w", line, strings.Join(names, "."), err)
		}
		settings = append(settings, setting{line: line, key: slices.Concat(tableNames, names), values: values})
	}
	return settings, parser.Error()
}

// findCharacter returns the character that starts at a line and a byte column, both from 1, or utf8.RuneError.
func findCharacter(content []byte, line, column int) rune {
	lines := bytes.Split(content, []byte("\n"))
	if line > len(lines) || column > len(lines[line-1]) {
		return utf8.RuneError
	}
	character, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return character
}

func flattenValue(value *unstable.Node) ([]string, error) {
	switch value.Kind {
	case unstable.String, unstable.Integer, unstable.Float, unstable.Bool:
		return []string{string(value.Data)}, nil
	case unstable.Array:
		var values []string
		for elements := value.Children(); elements.Next(); {
			elementValues, err := flattenValue(elements.Node())
			if err != nil {
				return nil, err
			}
			values = append(values, elementValues...)
		}
		return values, nil
	default:
		return nil, fmt.Errorf("value of type %s, expected a string, a number, a boolean or an array", value.Kind)
	}
}
