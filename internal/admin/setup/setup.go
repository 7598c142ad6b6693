// Package setup creates the configuration directory of a new cluster, and finds
// the addresses that let every host use the same configuration.
package setup

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/template"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// The standard configuration directory, and the files in any such directory.
const (
	DefaultDirectory = "/etc/mirrorfs"
	ConfigFileName   = "mirrorfs.toml"
	KeyFileName      = "cluster.key"
)

//go:embed mirrorfs.toml.tmpl
var configTemplate string

// Cluster describes a new cluster.
type Cluster struct {
	// MemberHosts has the name or IP address of each of 1 or 3 metadata server members.
	MemberHosts                  []string
	NFSPort, AdminPort, RaftPort uint16
	// Exports holds export rules. Empty selects the default rules.
	Exports        []string
	StateDirectory string
	// Disks replaces StateDirectory for data servers.
	Disks []string
}

// templateValues are the fields of configTemplate.
type templateValues struct {
	NFSAddresses, AdminAddresses, Members, Exports, Disks []string
	KeyPath, MDSDirectory, DSDirectory, WitnessDirectory  string
}

// Create writes the key and the configuration file into directory, which must
// be absolute. It replaces neither.
func (c Cluster) Create(directory string) error {
	configPath, keyPath := filepath.Join(directory, ConfigFileName), filepath.Join(directory, KeyFileName)
	content, err := c.renderConfig(keyPath)
	if err != nil {
		return err
	}
	for _, path := range []string{configPath, keyPath} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s belongs to an existing cluster: %w", path, fs.ErrExist)
		}
	}
	// The servers' user must read the configuration, which holds no secret.
	defer syscall.Umask(syscall.Umask(0o022))
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := clusterkey.Generate().Save(keyPath); err != nil {
		return err
	}
	if err := durabledir.CreateFile(configPath, 0o644, durabledir.WriteContent(content)); err != nil {
		return err
	}
	return durabledir.SyncAncestors(vfs.Default, directory)
}

func (c Cluster) renderConfig(keyPath string) ([]byte, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	values := templateValues{
		Exports: c.Exports, Disks: c.Disks, KeyPath: keyPath,
		MDSDirectory: filepath.Join(c.StateDirectory, "mds"), DSDirectory: filepath.Join(c.StateDirectory, "ds"),
		WitnessDirectory: filepath.Join(c.StateDirectory, "witness"),
	}
	if len(c.Exports) == 0 {
		for _, rule := range export.GetDefaultRules() {
			values.Exports = append(values.Exports, rule.Network.String())
		}
	}
	for index, host := range c.MemberHosts {
		if !IsHost(host) || slices.Index(c.MemberHosts, host) != index {
			return nil, fmt.Errorf("metadata server %q, expected the name or IP address of one host, without a port and listed once", host)
		}
		nfsAddress := joinHostPort(host, int(c.NFSPort))
		adminAddress := joinHostPort(host, int(c.AdminPort))
		values.NFSAddresses = append(values.NFSAddresses, nfsAddress)
		values.AdminAddresses = append(values.AdminAddresses, adminAddress)
		values.Members = append(values.Members, fmt.Sprintf("%d=%s,%s,%s", index+1, nfsAddress, adminAddress, joinHostPort(host, int(c.RaftPort))))
	}
	functions := template.FuncMap{"quote": quoteString, "quoteList": quoteStrings}
	var content bytes.Buffer
	err := template.Must(template.New(ConfigFileName).Funcs(functions).Parse(configTemplate)).Execute(&content, values)
	return content.Bytes(), err
}

func (c Cluster) validate() error {
	if count := len(c.MemberHosts); count != 1 && count != 3 {
		return fmt.Errorf("%d metadata servers, expected 1 or 3", count)
	}
	if min(c.NFSPort, c.AdminPort, c.RaftPort) == 0 {
		return errors.New("port 0, expected a port that other hosts can connect to")
	}
	for _, path := range append([]string{c.StateDirectory}, c.Disks...) {
		if !filepath.IsAbs(path) {
			return fmt.Errorf("directory %q, expected an absolute path", path)
		}
	}
	_, err := export.ParseRules(c.Exports)
	return err
}

// quoteString relies on a JSON string being a TOML string.
func quoteString(text string) string {
	quoted, _ := json.Marshal(text) // Every string has an encoding.
	return string(quoted)
}

func quoteStrings(texts []string) string {
	var quoted []string
	for _, text := range texts {
		quoted = append(quoted, quoteString(text))
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}
