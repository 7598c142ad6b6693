package usergroups

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// nameLifetime spares a display that refreshes itself a process for each user and frame.
const nameLifetime = time.Hour

var nameCache resultCache[string]

// runIDCommand returns the output of id(1) for user. os/user in a static binary does not consult LDAP or SSSD.
func runIDCommand(option, user string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, "id", option, "--", user).Output()
	return strings.TrimSpace(string(output)), err
}

// LookUpID returns the ID of the user name.
func LookUpID(name string) (uint32, error) {
	output, err := runIDCommand("-u", name)
	if err != nil {
		return 0, fmt.Errorf("id -u: %w", err)
	}
	uid, err := strconv.ParseUint(output, 10, 32)
	return uint32(uid), err
}

// LookUpName returns the name of uid, or "" if this host knows none.
func LookUpName(uid uint32) string {
	name, err := nameCache.getResult(uid, nameLifetime, func(uid uint32) (string, error) {
		return runIDCommand("-nu", strconv.FormatUint(uint64(uid), 10))
	})
	if err != nil {
		return ""
	}
	return name
}
