# A damaged mirror on a full server was never replaced

**Found by** the independent test of the metadata server. With as many failure domains as mirrors, the repair stayed blocked with "no data
server can take another mirror", although another server of the full one's domain had 4 GiB free.

**Cause.** The repair rejected the mirror as a target because its server was full, but the placement still excluded its domain.

**Fix.** The repair passes its own identical mirrors and targets to the placement, so the two cannot disagree. It has no cost.

**Tests.** `mds/full-server-blocks-its-domain` failed 1 of 1 runs at 573aadc, and passes 1 of 1.
`TestDifferingMirrorOnFullServerIsReplacedInItsFailureDomain` has the case without processes.
