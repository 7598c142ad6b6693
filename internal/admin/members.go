package admin

import (
	"context"
	"fmt"
	"net/http"
)

const (
	addMembersPath   = "/v1/add-members"
	removeMemberPath = "/v1/remove-member"
)

// Members is the part of Backend that changes the MDS members. Status.Members lists them.
type Members interface {
	// AddMembers adds two members to a single one, or fills vacant IDs. It chooses each ID that is 0, and ignores a member that exists.
	AddMembers(ctx context.Context, members []Member) error
	// RemoveMember makes id vacant, unless it is already.
	RemoveMember(ctx context.Context, id uint64) error
}

// FormatSetting returns the member as a value of the setting "member".
func (m Member) FormatSetting() string {
	return fmt.Sprintf("%d=%s,%s,%s,%s", m.ID, m.NFSAddress, m.AdminAddress, m.RaftAddress, m.Name)
}

func registerMembers(mux *http.ServeMux, backend Backend) {
	registerCall(mux, addMembersPath, func(ctx context.Context, members []Member) (emptyReply, error) {
		return emptyReply{}, backend.AddMembers(ctx, members)
	})
	registerCall(mux, removeMemberPath, func(ctx context.Context, id uint64) (emptyReply, error) {
		return emptyReply{}, backend.RemoveMember(ctx, id)
	})
}

// UseMembers lets later calls reach members that are not configured.
func (c *Client) UseMembers(members []Member) {
	var addresses []string
	for _, member := range members {
		if member.State != MemberVacant {
			addresses = append(addresses, member.AdminAddress)
		}
	}
	c.config.AddressList.SetLearned(addresses)
}

// AddMembers implements Members.
func (c *Client) AddMembers(ctx context.Context, members []Member) error {
	return c.call(ctx, addMembersPath, members, &emptyReply{})
}

// RemoveMember implements Members.
func (c *Client) RemoveMember(ctx context.Context, id uint64) error {
	return c.call(ctx, removeMemberPath, id, &emptyReply{})
}
