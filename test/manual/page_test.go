// Package manual checks that the links and the names of tests in the manual refer to something that exists.
package manual

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

var repository = os.DirFS("../..")

// page is a parsed Markdown file.
type page struct {
	source []byte
	root   ast.Node
}

func parsePage(t *testing.T, files fs.FS, path string) page {
	source, err := fs.ReadFile(files, path)
	require.NoError(t, err)
	return page{source, goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))}
}

// getText returns the text of node without its markup.
func (p page) getText(node ast.Node) string {
	var builder strings.Builder
	for _, part := range findNodes[*ast.Text](node) {
		builder.Write(part.Value(p.source))
	}
	return builder.String()
}

// findNodes returns the descendants of parent that have type T, in document order.
func findNodes[T ast.Node](parent ast.Node) (nodes []T) {
	for child := parent.FirstChild(); child != nil; child = child.NextSibling() {
		if node, isMatch := child.(T); isMatch {
			nodes = append(nodes, node)
		}
		nodes = append(nodes, findNodes[T](child)...)
	}
	return nodes
}
