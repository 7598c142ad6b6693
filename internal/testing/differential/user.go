package differential

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// user has the same number as its primary group.
type user struct {
	id     int
	groups []int
}

const sharedGroupID = 42000

var (
	root  = user{}
	users = []user{root, root, {41001, []int{sharedGroupID}}, {41002, []int{sharedGroupID}}, {41003, nil}}
)

// assumeIdentity changes the file system credentials of the calling thread only.
func (u user) assumeIdentity() error {
	if err := errors.Join(unix.Setgroups(u.groups), unix.Setfsgid(u.id), unix.Setfsuid(u.id)); err != nil {
		return fmt.Errorf("become user %d: %w", u.id, err)
	}
	return nil
}
