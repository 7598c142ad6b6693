# A leader that reached no data server kept leading

The independent test of the MDS found it. Only the leader lost its route to the data servers. A read was still blocked
after 60 s, although both followers and the client reached every server.

**Cause.** Only Raft's own quorum could end a term.

**Fix.** While at most half of the servers are up, the leader counts those that complete a TLS handshake, and sends the count
and the addresses to one follower in each round. A follower that counts more for two consecutive offers campaigns.
Half, because a leader on a storage host still reaches its local server.

| Option | Why not |
|---|---|
| Resign after some seconds without a server | An outage of all servers would cause elections without end, and a new term answers no client before a server is up. |
| Raft's `TransferLeader` | It drops proposals meanwhile, and the commit queue has already numbered them. |
| A count in the members' reports | They have a fixed size, so a rolling upgrade would break. An older member ignores the offer. |
| One probe | A server that returns between the leader's probe and the follower's would cause an election. |

**Cost.** In such an outage, the leader and one follower each open one connection to every server every 1 to 2 s. A leader
that reaches more than half of the servers keeps its role, even if a follower reaches all. A follower whose log is behind
loses its campaign, and the offers begin again if the old leader wins.

**Tests.** `mds/isolated-leader-keeps-leading` failed 1 of 1 runs before and passed 3 of 3 after.
`TestFollowerCampaignsOnlyIfItRepeatedlyReachesMoreServers` covers the refusals.
