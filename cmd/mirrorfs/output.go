package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// printResult prints value with --json, and calls printText otherwise.
func (g *globalFlags) printResult(command *cobra.Command, value any, printText func(io.Writer)) error {
	if g.isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	output := bufio.NewWriter(command.OutOrStdout())
	printText(output)
	return output.Flush()
}

// printLine prints value with --json, and one formatted line otherwise.
func (g *globalFlags) printLine(command *cobra.Command, value any, format string, arguments ...any) error {
	return g.printResult(command, value, func(output io.Writer) {
		fmt.Fprintln(output, escapeForOutput(fmt.Sprintf(format, arguments...)))
	})
}

// newLogger returns a logger to standard error.
func (g *globalFlags) newLogger() *slog.Logger {
	if g.isJSON {
		return slog.New(slog.NewJSONHandler(os.Stderr, nil))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, nil))
}

// table prints rows in aligned columns.
type table struct{ rows [][]string }

// addRow escapes each cell, so that no cell can break the alignment or control a terminal.
func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = escapeControlCharacters(fmt.Sprint(cell))
	}
	t.rows = append(t.rows, row)
}

// print relies on output to retain a write error, as a bufio.Writer does.
func (t *table) print(output io.Writer) {
	const columnGap = 2
	writer := tabwriter.NewWriter(output, 0, 0, columnGap, ' ', 0)
	for _, row := range t.rows {
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	writer.Flush()
}

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

var isOutputTerminal = isTerminal(os.Stdout)

// escapeForOutput escapes text for a terminal, and leaves it unchanged for a pipe or a file.
func escapeForOutput(text string) string {
	if isOutputTerminal {
		return escapeControlCharacters(text)
	}
	return text
}

// escapeControlCharacters replaces unprintable characters and invalid UTF-8 with Go escape sequences.
func escapeControlCharacters(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && character != utf8.RuneError {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// formatCount returns a count with its noun, whose plural must end in s.
func formatCount[Count int | int64 | uint32 | uint64](count Count, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

func formatExactSize(size uint64) string {
	return fmt.Sprintf("%s (%s)", formatCount(size, "byte"), humanize.IBytes(size))
}

// jsonPath is the path in a JSON result.
type jsonPath struct {
	Path string `json:"path"`
	// RawPath is set if Path is not valid UTF-8, which a JSON string cannot hold.
	RawPath []byte `json:"path_base64,omitempty"`
}

func newJSONPath(path string) jsonPath {
	if utf8.ValidString(path) {
		return jsonPath{Path: path}
	}
	return jsonPath{Path: path, RawPath: []byte(path)}
}

// addJSONPath adds the fields of a jsonPath to result, and returns that.
func addJSONPath(path string, result map[string]any) map[string]any {
	if result["path"] = path; !utf8.ValidString(path) {
		result["path_base64"] = []byte(path)
	}
	return result
}
