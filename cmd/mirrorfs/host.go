package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

func newHostCommand(global *globalFlags) *cobra.Command {
	listHosts := global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
		certificates, err := operator.ListHosts(command.Context())
		if err != nil {
			return err
		}
		return global.printResult(command, certificates, func(output io.Writer) { printHostCertificates(output, certificates) })
	})
	command := &cobra.Command{
		Use:     "host",
		Short:   "Issue, list and revoke the TLS certificates of client hosts",
		Example: "  mirrorfs host add node17 --output node17.pem\n  mirrorfs host list",
		Args:    cobra.NoArgs,
		RunE:    listHosts,
	}
	command.AddCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the host certificates",
		Example: "  mirrorfs host list --json",
		Args:    cobra.NoArgs,
		RunE:    listHosts,
	}, newAddHostCommand(global), newRevokeHostCommand(global))
	return command
}

func printHostCertificates(output io.Writer, certificates []admin.HostCertificate) {
	if len(certificates) == 0 {
		fmt.Fprintln(output, "No host has a certificate.")
		return
	}
	var rows table
	rows.addRow("HOST", "SERIAL", "ISSUED", "CLUSTER KEY", "STATE")
	for _, c := range certificates {
		rows.addRow(c.Name, c.Serial, c.IssueTime.Local().Format(time.DateTime), c.KeyFingerprint, c.State)
	}
	rows.print(output)
}

func newAddHostCommand(global *globalFlags) *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "add NAME --output FILE",
		Short: "Issue a certificate for a client host",
		Long: `Issue a certificate for a client host. FILE includes the private key; clients take it as --certificate-file.

Earlier certificates of NAME stay valid. To rotate one, add NAME again, replace the file on
the host, and run mirrorfs host revoke NAME --superseded. Running clients need no restart.`,
		Example: "  mirrorfs host add node17 --output node17.pem",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			if outputPath == "" {
				return errors.New("--output FILE is required")
			}
			key, err := global.loadOperatorKey()
			if err != nil {
				return err
			}
			added, err := operator.IssueCertificateFile(command.Context(), key, arguments[0], outputPath)
			if err != nil {
				return err
			}
			return global.printLine(command, added, "Wrote certificate %v of %s to %s. Copy it to that host, and keep its mode 0600.", added.Serial, added.Name, outputPath)
		}),
	}
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write the certificate and its private key to `FILE`")
	return command
}

// loadOperatorKey returns the key of the selected cluster.
func (g *globalFlags) loadOperatorKey() (clusterkey.Key, error) {
	if g.clusterDirectory == "" {
		return g.loadKey()
	}
	cluster, err := g.openLocalCluster()
	if err != nil {
		return clusterkey.Key{}, err
	}
	return cluster.Key(), nil
}

func newRevokeHostCommand(global *globalFlags) *cobra.Command {
	var keepsNewest bool
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke the certificates of a client host",
		Long: `Revoke the certificates of a client host. Within 10 seconds, the clients that use them lose
their access, also to the data servers, and their locks and unsaved writes.

An export rule without the option tls still admits the host without a certificate.`,
		Example: "  mirrorfs host revoke node17",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			revocation, err := operator.RevokeHost(command.Context(), admin.RevokeHostRequest{Name: arguments[0], KeepsNewest: keepsNewest})
			if err != nil {
				return err
			}
			return global.printLine(command, revocation, "Revoked %s of %s, and the opens and locks of %s.",
				formatCount(len(revocation.Certificates), "certificate"), arguments[0], formatCount(revocation.RevokedClientCount, "client"))
		}),
	}
	command.Flags().BoolVar(&keepsNewest, "superseded", false, "keep the newest certificate, to complete a rotation")
	return command
}
