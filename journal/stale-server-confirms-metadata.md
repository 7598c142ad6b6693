# One stale or empty data server confirmed outdated metadata

- **Found by** the independent tests of the metadata server and the operator's tools.
- **Symptom:** an MDS on an old or empty disk answered `ENOENT` for saved files, and created other files at their names.
- **Cause:** any one admitted server confirmed the metadata, however long it had been down. Its admission also stored the
  outdated term on it. One admitted empty store disabled the check of the cluster ID.

## Fix

- A term admits no server and serves no client until half of the failure domains of the *recent* servers, or a majority of all,
  have confirmed its log. A server is recent unless it has been unreachable for over 1 s while another was up.
- A member that has run beside a confirmed term needs one server, as before. The first version lacked this rule, and stopped three
  members at a failover with three of five servers down, although their witnesses tolerate that.
- A domain counts as confirmed if most of its servers have answered. At first any one sufficed, and an independent review got an old
  image confirmed by one stale disk of six (`mds/stale-disk-confirms-its-domain`).
- The MDS stops for another cluster's store if it has fewer than two domains, or fewer servers than that cluster. The first rule
  compared domains, and the same review stopped a running cluster of two hosts with one leftover disk in each (`mds/leftover-disks-stop-mds`).
- Metadata with fewer than two domains waits 1 s for announcements, so an empty MDS does not answer between its restarts.

| Option, judged on paper | Result |
|---|---|
| Any one recent server | It may have failed just after the image was taken, as in a shutdown of the whole cluster. |
| A majority of the servers | The loss of one host of two, or of most servers some time ago, would stop the cluster. |
| All servers | Exact, but saved data must be readable with one server down. |
| Stop for any store of an older cluster | One leftover disk would stop a cluster with data. |

**Cost:** if more than half of the domains fail together with a single MDS or with all members, it waits for them or for `set-server-state NAME dead`. With
two domains, it also waits if only the one that failed over 1 s earlier returns. That is the same
state as an old image beside a stale server, so no rule can serve one and refuse the other.

An old image was still accepted if a quorum of domains had been down ever since it was taken. [Log witnesses](change-without-log-witness.md) have since replaced the rule of recent servers.

## Tests

`TestOnlyEnoughLogWitnessesConfirmMetadata`, `TestMetadataWithFewerServersThanAnotherClusterStops`,
`TestRestartedMDSWaitsForMostDataServersOrTheOperator`, `TestFailoverNeedsNoConfirmationByMostDataServers`. The scripts
`mds/old-metadata-disk-serves` and `operator/empty-metadata-server-serves` each failed 1 of 1 runs before, and passed 3 of 3 after.
