package main

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// globalFlags selects the cluster and the output format of every command.
type globalFlags struct {
	isJSON           bool
	configPath       string
	clusterDirectory string
	mdsAddresses     []string
	adminAddresses   []string
	keyPath          string
	certificatePath  string
	connectTimeout   time.Duration
}

func (g *globalFlags) register(flags *pflag.FlagSet) {
	flags.BoolVar(&g.isJSON, "json", false, "print JSON")
	flags.StringVar(&g.configPath, "config", "", "read flags from the TOML `FILE` (default /etc/mirrorfs/mirrorfs.toml, unless a flag selects a cluster)")
	flags.StringVar(&g.clusterDirectory, "cluster", "", "use the local cluster in `DIRECTORY`")
	flags.StringSliceVar(&g.mdsAddresses, "mds-address", nil, "NFS `HOST:PORT` of each metadata server member")
	flags.StringSliceVar(&g.adminAddresses, "admin-address", nil, "operator API `HOST:PORT` of each metadata server member")
	flags.StringVar(&g.keyPath, "key-file", "", "read the cluster key from `FILE`")
	flags.StringVar(&g.certificatePath, "certificate-file", "", "access files over TLS, with the certificate that mirrorfs host add has written to `FILE`")
	flags.DurationVar(&g.connectTimeout, "connect-timeout", 5*time.Second, "how long to retry an unreachable cluster")
}

// openLocalCluster opens the cluster of --cluster. Nodes that it starts outlive this process.
func (g *globalFlags) openLocalCluster() (*localcluster.Cluster, error) {
	switch {
	case g.clusterDirectory == "":
		return nil, errors.New("no local cluster is selected: pass --cluster DIRECTORY")
	case len(g.mdsAddresses) > 0 || len(g.adminAddresses) > 0:
		return nil, errors.New("--cluster cannot be combined with --mds-address or --admin-address")
	}
	return localcluster.Open(g.clusterDirectory, localcluster.Options{Detach: true})
}

// openRunningCluster fails at once for a stopped cluster, whose ports another process may own.
func (g *globalFlags) openRunningCluster() (*localcluster.Cluster, error) {
	cluster, err := g.openLocalCluster()
	if err != nil {
		return nil, err
	}
	isRunning, err := cluster.IsRunning()
	if err == nil && !isRunning {
		err = fmt.Errorf("the cluster in %[1]s is not running: start it with mirrorfs up %[1]s", g.clusterDirectory)
	}
	return cluster, err
}

func (g *globalFlags) getMDSAddresses() ([]string, error) {
	if g.clusterDirectory == "" {
		if len(g.mdsAddresses) == 0 {
			return nil, errors.New("no cluster is selected: pass --cluster DIRECTORY or --mds-address HOST:PORT")
		}
		return g.mdsAddresses, validateAddresses("--mds-address", g.mdsAddresses)
	}
	cluster, err := g.openRunningCluster()
	if err != nil {
		return nil, err
	}
	return cluster.MDSAddresses(), nil
}

// getCertificatePath returns --certificate-file, whose default is the certificate of a local cluster with TLS.
func (g *globalFlags) getCertificatePath() string {
	if g.certificatePath == "" {
		// getMDSAddresses reports the error of a selected cluster.
		if cluster, err := g.openLocalCluster(); err == nil {
			return cluster.CertificatePath()
		}
	}
	return g.certificatePath
}

var errMissingKeyFile = errors.New("--key-file is required; mirrorfs init creates the key of a new cluster")

func (g *globalFlags) loadKey() (clusterkey.Key, error) {
	if g.keyPath == "" {
		return clusterkey.Key{}, errMissingKeyFile
	}
	return clusterkey.Load(g.keyPath)
}

func (g *globalFlags) newAdminClient() (*admin.Client, error) {
	config := admin.ClientConfig{Addresses: g.adminAddresses, RetryTimeout: g.connectTimeout}
	switch {
	case g.clusterDirectory != "":
		cluster, err := g.openRunningCluster()
		if err != nil {
			return nil, err
		}
		config.Addresses, config.TLS = cluster.AdminAddresses(), cluster.Key().ClientTLSConfig()
	case len(g.adminAddresses) == 0:
		return nil, errors.New("no cluster is selected: pass --cluster DIRECTORY, or --admin-address HOST:PORT and --key-file FILE")
	default:
		key, err := g.loadKey()
		if err != nil {
			return nil, err
		}
		config.TLS = key.ClientTLSConfig()
	}
	return admin.NewClient(config), validateAddresses("--admin-address", config.Addresses)
}

// trimListItems removes the white space around the items of a comma-separated list.
func trimListItems(items []string) {
	for index, item := range items {
		items[index] = strings.TrimSpace(item)
	}
}

func validateAddresses(flagName string, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("%s %q, expected HOST:PORT: %w", flagName, address, err)
		}
	}
	return nil
}

// byteSize is a flag value that accepts sizes such as 4096, 4KiB and 1.5GB.
type byteSize uint64

var thousandsSeparatorPattern = regexp.MustCompile(`^[1-9]\d{0,2}(?:,\d{3})+(\D|$)`)

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes drops every comma, and rounds down. A size of 0 often means no limit.
	hasDecimalComma := strings.Contains(thousandsSeparatorPattern.ReplaceAllString(text, "$1"), ",")
	if err != nil || hasDecimalComma || size == 0 && strings.ContainsAny(text, "123456789") {
		return errors.New("expected a size such as 4096, 4KiB or 1.5GB")
	}
	*s = byteSize(size)
	return nil
}

// String uses a unit only if that is exact.
func (s *byteSize) String() string {
	text := strings.ReplaceAll(strings.Replace(humanize.IBytes(uint64(*s)), ".0 ", " ", 1), " ", "")
	if size, err := humanize.ParseBytes(text); err != nil || size != uint64(*s) || size == 0 {
		return strconv.FormatUint(uint64(*s), 10)
	}
	return text
}

func (s *byteSize) Type() string { return "size" }

// decimalCount is a flag value in which a leading zero does not select octal.
type decimalCount uint64

func (c *decimalCount) Set(text string) error {
	count, err := strconv.ParseUint(strings.ReplaceAll(text, "_", ""), 10, 64)
	*c = decimalCount(count)
	return err
}

func (c *decimalCount) String() string { return strconv.FormatUint(uint64(*c), 10) }
func (c *decimalCount) Type() string   { return "uint" }

// registerMDSTimeouts defines the flags that the up and mds commands share.
func registerMDSTimeouts(flags *pflag.FlagSet, leasePeriod, gracePeriod, recallTimeout, deadServerTimeout, extraMirrorTimeout *time.Duration) {
	flags.DurationVar(leasePeriod, "lease-period", 0, "how long a silent client keeps its state (default 90s, or the grace period if that is shorter)")
	flags.DurationVar(gracePeriod, "grace-period", 0, "how long a client may reclaim after a metadata server restart (default 90s)")
	flags.DurationVar(recallTimeout, "recall-timeout", 0, "how long a client may keep a recalled layout before it is fenced (default 5s)")
	flags.DurationVar(deadServerTimeout, "dead-server-timeout", 0, "how long a data server may be offline before its files are mirrored again (default 10m)")
	flags.DurationVar(extraMirrorTimeout, "extra-mirror-timeout", 0, "how long a file keeps the extra read-only mirrors that its readers no longer need (default 10m)")
}

// remotePrefix marks a path in the cluster. Only cp requires it.
const remotePrefix = "mirrorfs:"

// toRemotePath returns the absolute path in the cluster that an argument names.
func toRemotePath(argument string) string {
	return "/" + strings.TrimLeft(strings.TrimPrefix(argument, remotePrefix), "/")
}
