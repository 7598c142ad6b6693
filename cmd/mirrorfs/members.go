package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/mds"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

// selectMember parses --member. This member's entry is the default of the listening addresses.
func (f *mdsFlags) selectMember(flags *pflag.FlagSet) (err error) {
	if f.config.MemberID == 0 {
		return errors.New("--member-id 0, expected 1 or more")
	}
	if f.config.Members, err = parseMembers(f.members); err != nil || len(f.config.Members) == 0 {
		return err
	}
	candidates := slices.DeleteFunc(slices.Clone(f.config.Members), func(member mds.Member) bool {
		if flags.Changed("member-id") {
			return member.ID != f.config.MemberID
		}
		return !setup.IsLocalAddress(member.AdminAddress)
	})
	switch {
	case len(candidates) == 0 && flags.Changed("member-id"):
		return fmt.Errorf("no --member flag has the --member-id %d", f.config.MemberID)
	case len(candidates) != 1:
		return fmt.Errorf("%d members have an address of this host, expected 1: pass --member-id", len(candidates))
	}
	self := candidates[0]
	f.config.MemberID = self.ID
	for name, address := range map[string]string{"nfs-listen": self.NFSAddress, "admin-listen": self.AdminAddress, "raft-listen": self.RaftAddress} {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, address))
		}
	}
	return err
}

func parseMembers(specifications []string) ([]mds.Member, error) {
	var members []mds.Member
	for _, specification := range specifications {
		idText, addressList, _ := strings.Cut(specification, "=")
		id, err := strconv.ParseUint(idText, 10, 64)
		addresses := strings.Split(addressList, ",")
		trimListItems(addresses)
		name := setup.GetHost(addresses[0])
		if len(addresses) == 4 {
			name = addresses[3]
			addresses = addresses[:3]
		}
		isDuplicate := slices.ContainsFunc(members, func(member mds.Member) bool { return member.ID == id })
		if err != nil || id == 0 || isDuplicate || len(addresses) != 3 {
			return nil, fmt.Errorf("--member %q, expected ID=NFS,ADMIN,RAFT[,NAME] with a unique ID from 1", specification)
		}
		if err := validateAddresses("--member", addresses); err != nil {
			return nil, err
		}
		members = append(members, mds.Member{ID: id, Name: name, NFSAddress: addresses[0], AdminAddress: addresses[1], RaftAddress: addresses[2]})
	}
	return members, nil
}

func (f *mdsFlags) listenForPeers(address string) (net.Listener, error) {
	if f.hasRaftFlag {
		address = f.raftAddress
	}
	return listenTCP("--raft-listen", address)
}

// openRaftPort gives config the stored members, if there are any, and a listener if it has peers.
func (f *mdsFlags) openRaftPort(config *mds.Config) error {
	stored, err := metastore.LoadMembership(config.Directory)
	if err != nil {
		return err
	}
	if stored.Version != 0 {
		config.Members = stored.Members
	}
	for _, member := range config.Members {
		if member.ID == config.MemberID && len(config.Members) > 1 && !member.IsVacant() {
			config.RaftListener, err = f.listenForPeers(member.RaftAddress)
		}
	}
	return err
}

// runMember starts the member again whenever the number of members or votes has changed. Clients wait in the backlog meanwhile.
func (f *mdsFlags) runMember(ctx context.Context, config mds.Config) (err error) {
	nfsListener, adminListener := config.NFSListener, config.AdminListener
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() {
		nfsListener.Close()
		adminListener.Close()
	})
	for err == nil {
		if config.NFSListener, err = duplicateListener(nfsListener); err != nil {
			return err
		}
		if config.AdminListener, err = duplicateListener(adminListener); err != nil {
			return err
		}
		switch err = mds.Run(ctx, config); {
		case errors.Is(err, metastore.ErrRemoved):
			config.Logger.Warn("the member stops", "reason", err)
			return nil // A service manager would restart it after an error.
		case !errors.Is(err, metastore.ErrMembersChanged):
			return err
		}
		err = f.openRaftPort(&config)
	}
	return err
}

func duplicateListener(listener net.Listener) (net.Listener, error) {
	file, err := listener.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FileListener(file)
}
