package client_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func listenOnLoopback() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	return listener
}

// startExampleCluster runs servers in this process, because an example has no
// testing.TB for clustertest.
func startExampleCluster() (addresses []string, stop func()) {
	directory, err := os.MkdirTemp("", "mirrorfs-example")
	check(err)
	ctx, cancel := context.WithCancel(context.Background())
	key, logger := clusterkey.Generate(), slog.New(slog.DiscardHandler)
	var servers sync.WaitGroup
	startServer := func(run func() error) {
		servers.Go(func() {
			if err := run(); ctx.Err() == nil {
				check(err)
			}
		})
	}

	nfsListener, adminListener := listenOnLoopback(), listenOnLoopback()
	member := mds.Member{ID: 1, NFSAddress: nfsListener.Addr().String(), AdminAddress: adminListener.Addr().String()}
	startServer(func() error {
		return mds.Run(ctx, mds.Config{
			Directory: filepath.Join(directory, "mds"), Key: key, Logger: logger, MirrorCount: 2,
			MemberID: member.ID, Members: []mds.Member{member}, NFSListener: nfsListener, AdminListener: adminListener,
		})
	})
	operator := admin.NewClient(admin.ClientConfig{Addresses: []string{member.AdminAddress}, TLS: key.ClientTLSConfig()})
	for index := range 2 {
		name, dataListener, controlListener := fmt.Sprint("ds", index), listenOnLoopback(), listenOnLoopback()
		startServer(func() error {
			return ds.Run(ctx, ds.Config{
				Name: name, FailureDomain: name, Directory: filepath.Join(directory, name), Key: key, Logger: logger,
				NFSListener: dataListener, AdvertisedNFSAddress: dataListener.Addr().String(),
				ControlListener: controlListener, AdvertisedControlAddress: controlListener.Addr().String(),
				Announce: operator.Announce,
			})
		})
	}
	return []string{member.NFSAddress}, func() {
		cancel()
		servers.Wait()
		operator.Close()
		check(os.RemoveAll(directory))
	}
}
