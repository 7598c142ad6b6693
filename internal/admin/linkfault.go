package admin

import "fmt"

// LinkFault is a network problem of a data server that is online, or empty.
type LinkFault string

const (
	// LinkSlow means that transfers to the server take far longer than those to others, without load to explain it.
	LinkSlow LinkFault = "slow link"
	// LinkBlocked means that several client hosts cannot reach the server, but can reach others.
	LinkBlocked LinkFault = "blocked link"
)

func (s Status) listLinkProblems() (problems []string) {
	const maxNameCount = 5
	for _, server := range s.DataServers {
		if server.LinkFault != "" {
			problems = append(problems, fmt.Sprintf("data server %s has a %s", server.Name, server.LinkFault))
		}
	}
	if len(problems) > maxNameCount {
		return append(problems[:maxNameCount], fmt.Sprintf("%d data servers in total have a link fault", len(problems)))
	}
	return problems
}
