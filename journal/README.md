# Journal

Each entry records one design decision or bug: the problem, the options with their numbers, and what failed. An entry describes the code
of its time, so a bug that it calls open may have been fixed since. [`docs/`](../docs) describes the present, and [the known issues](../docs/known-issues.md) are the open bugs.

Each section starts with the current design of its mechanism. The decisions that build on it follow, then any replaced designs, and then the single bugs.

| Mechanism | Start with |
|---|---|
| [Repair and mirror trust](#repair-and-mirror-trust) | [The recovery state machine](repair-state-machine.md) |
| [Fencing, revoked writers and undo](#fencing-revoked-writers-and-undo) | [Fencing and filehandles](fencing-and-handles.md) |
| [Witnesses and old disks](#witnesses-and-old-disks) | [One set of witnesses](witness-quorums.md) |
| [Metadata log, members and failover](#metadata-log-members-and-failover) | [The metadata log](metadata-log.md) |
| [Restart, grace and sessions](#restart-grace-and-sessions) | [Per-client grace](per-client-grace.md) |
| [Data server store](#data-server-store) | [Data server storage engine](object-store.md) |
| [Server health, placement and maintenance](#server-health-placement-and-maintenance) | [Busy disks, slow disks and the memory of a data server](overload.md) |
| [Linux NFS client](#linux-nfs-client) | [Relayed Linux hosts](relayed-linux-hosts.md) |
| [Client write path](#client-write-path) | [The Go client's write path](client-write-path.md) |
| [Locks](#locks) | [A queue for lock waiters](lock-queue.md) |
| [Names, attributes and permissions](#names-attributes-and-permissions) | [Namespace layout and locking](namespace.md) |
| [Client cache and FUSE](#client-cache-and-fuse) | [The exact client cache](client-cache.md) |
| [Mount lifecycle](#mount-lifecycle) | [Starting before a dependency exists](late-dependencies.md) |
| [Quotas and usage](#quotas-and-usage) | [Directory quotas](directory-quotas.md) |
| [Trash](#trash) | [The trash](trash.md) |
| [Snapshots](#snapshots) | [Snapshots of directory trees](snapshots.md) |
| [Backup and restore](#backup-and-restore) | [Restoring the metadata](restore.md) |
| [Transport, forwarders and gateways](#transport-forwarders-and-gateways) | [RPC transport](rpc-transport.md) |
| [Commands and monitoring](#commands-and-monitoring) | [Local clusters](local-cluster.md) |
| [Speed and scale](#speed-and-scale) | [The nightly benchmark](nightly-benchmark.md) |
| [Tests and reviews](#tests-and-reviews) | [Testing the promises, and testing the tests](promise-tests.md) |

## Repair and mirror trust

- [The recovery state machine](repair-state-machine.md)
- [The components of `recovery.File`](recovery-components.md)
- [Why a layout covers the whole file](whole-file-layouts.md)
- [The copy protocol between data servers](copy-protocol.md)
- [The current prefix of an object](current-prefix.md)
- [Rebuild speed, progress and rebalancing](rebuild.md)
- [Counting repairs before they are queued](repair-backlog.md)
- [Extra mirrors of files with many readers](extra-mirrors.md)

<details><summary>Bugs and smaller decisions</summary>

- [cp kept only aligned holes](copy-fills-unaligned-holes.md)
- [Damage, lost files, health and growing files](damage-loss-and-health.md)
- [A repair gave up data that an extra mirror had](extra-mirror-never-a-source.md)
- [A failing overlay made a saved file unreadable](failed-overlay.md)
- [A failing copy blocked the writer without end](failing-copy-blocks-writer.md)
- [One target that could reach no source delayed a rebuild for minutes](failing-target-slows-rebuild.md)
- [A surviving Linux writer blocks the readers of the only mirror](live-writer-blocks-sole-mirror.md)
- [A lock on a lost file hung](lost-file-blocks-locks.md)
- [A move dropped the intact mirror and kept the damaged one](move-drops-intact-mirror.md)
- [A requested move was dropped while its only target was offline](move-is-dropped-without-target.md)
- [An old disk replaced an intact mirror that returned late](old-disk-replaces-dead-mirror.md)
- [An old disk could win by its write count](old-disk-wins-by-write-count.md)
- [An open file with too few mirrors had no blocker](open-file-without-blocker.md)
- [A repair stayed blocked by damage that it could have healed](overwritten-damage-blocks-repair.md)
- [The size omitted a synced append that only a partial mirror had](partial-mirror-hides-synced-size.md)
- [A read gave EIO for a block that a mirror had](read-around-damage.md)
- [A read left a file with too few mirrors](read-places-too-few-mirrors.md)
- [Concurrent repairs filled their target](repair-space-reservation.md)
- [Files stayed at risk after a restart](restart-leaves-files-at-risk.md)
- [Each failover restarted the dead-server timeout](restart-postpones-rebuild.md)
- [A restarted partial mirror blocked the writers of a damaged file](restarted-partial-mirror-blocks-damaged-file.md)
- [Blocks that a repair had copied were lost with its source](salvage-omits-copied-blocks.md)
- [Two copies in one failure domain](shared-failure-domain.md)
- [A stalled repair ignored new damage](stalled-repair-ignores-damage.md)
- [Writers waited in the queue of copies that all timed out](timed-out-copies-block-writers.md)
- [touch rebuilt a file during a maintenance](touch-rebuilds-file-in-maintenance.md)
- [Readers of an open file never tried the other mirror](unreachable-source.md)
- [Parts of a store's recovery state were not durable](unsynced-recovery-state.md)
- [A current copy waited for a second one](waits-for-a-second-copy.md)
- [Write counts do not rule out a rollback](write-count-ranking.md)
- [A write into a lost block never ended](write-to-lost-block.md)
- [A clone never regained its second mirror](clones-never-regain-mirror.md)
- [A new MDS could not clone on data servers of the fourth release](new-mds-blocks-snapshot-writes.md)
- [A block that is damaged on every mirror left the file with one usable mirror](shared-damage-leaves-one-mirror.md)
- [The queue was empty before its last repair was in the log](idle-before-last-repair.md)
- [A read of a block that no repair could heal never ended](read-of-damaged-block-never-ends.md)
- [A refused write to a damaged block blocks later repairs](refused-write-to-damaged-block.md)

</details>

## Fencing, revoked writers and undo

- [Fencing and filehandles](fencing-and-handles.md)
- [Undo by log position](undo-by-position.md)
- [Writes of a revoked writer on an unfenced mirror](revoked-writes.md): its search for a digest is now only the first choice of the undo

<details><summary>Bugs and smaller decisions</summary>

- [A damaged baseline quarantines an intact mirror](damaged-baseline-quarantines-intact-mirror.md)
- [Reads of uncommitted data, and clocks](reads-and-clocks.md)
- [A revoked writer's overwrite lost saved data](revoked-overwrite-loses-saved-data.md)
- [A Linux host read a revoked writer's bytes](revoked-write-is-read.md)
- [The undo log dropped entries that a fence needed](undo-log-drops-needed-entries.md)
- [An unsaved overwrite that was read can be undone](unsaved-overwrite-is-undone.md)
- [The undo removed a write that both mirrors had](undo-removes-shared-write.md)

</details>

## Witnesses and old disks

- [One set of witnesses](witness-quorums.md)
- [Two failure domains and an absent member](absent-member.md)
- [An old host outvotes the current member](divergent-members.md)
- [A returning member discarded an acknowledged change](stored-commit-index.md)
- [Copied and empty members were served](copied-and-empty-members.md)
- [A dedicated witness was treated differently from a data server](dedicated-witness-probe.md)
- [Serving a restarted mirror alone](rollback-witness.md)
- [The MDS records every Linux flush](flush-records.md)
- [Two members of three, with data servers as witnesses](member-witnesses.md): replaced by the one set of witnesses
- [Detecting a short rollback of a single MDS member](metadata-rollback.md): replaced by the one set of witnesses

<details><summary>Bugs and smaller decisions</summary>

- [A disk of an abandoned history passed as current](abandoned-disk-history.md)
- [A single MDS acknowledged changes that no other server knew of](change-without-log-witness.md)
- [A server that changed its failure domain let old metadata pass](changed-domain-confirms-old-metadata.md)
- [A damaged witness record was never replaced](damaged-witness-record.md)
- [A dead server and a domain in maintenance confirmed old metadata](dead-sibling-confirms-old-metadata.md)
- [A dead server in a full maintenance let one witness take a change](dead-witness-ends-server-pairs.md)
- [An early end of maintenance blocks the next start](early-end-of-maintenance-blocks-start.md)
- [An intact member waited beside one that had missed commits](lagging-peer-blocks-two-members.md)
- [Sequence witnesses that returned late confirmed nothing](late-witness-confirms-nothing.md)
- [A data server that resumed from a live snapshot served old data](live-snapshot-serves-stale-data.md)
- [Changes that waited for a log witness blocked reads](log-witness-blocks-reads.md)
- [Held replies took all of a host's slots in spite of their limit](held-replies-exceed-their-limit.md)
- [A planned stop of one of two domains blocked changes](maintenance-keeps-log-witness.md)
- [A data server served for half a second without sequence witnesses](new-run-lacks-sequence-witnesses.md)
- [A host from a snapshot confirmed its own disk](old-host-confirms-its-own-disk.md)
- [A new disk cannot join the log witnesses while one of three domains is down](replaced-disk-blocks-changes-in-three-domains.md)
- [A disk cannot rejoin the log witnesses after its sibling has failed](returned-sibling-cannot-rejoin-witnesses.md)
- [Evidence for the writes of Linux hosts](sequence-witnesses.md)
- [One stale or empty data server confirmed outdated metadata](stale-server-confirms-metadata.md)
- [Files of Linux writers waited although every disk was intact](unconfirmed-intact-disks.md)
- [An MDS that served no client reported itself as ready](unconfirmed-mds-reports-ready.md)
- [Rollbacks of the metadata that no log witness revealed](undetected-metadata-rollbacks.md)
- [A repaired old disk was taken for an old one again](witness-ahead-after-rollback.md)
- [A key rotation stopped the dedicated witness](key-reload-stops-witness.md)

</details>

## Metadata log, members and failover

- [The metadata log](metadata-log.md)
- [The MDS's cost and latency for a saved write](metadata-commit-path.md)
- [The stall of a failover at the lab's load](failover-stall.md)
- [An empty member kept what an old member had told it](empty-member-keeps-former-lineage.md)
- [Changing the members of a running cluster](membership.md)
- [A slow leader hands over](slow-leader.md)
- [Member disks that fill](full-member-disks.md)
- [Members filled their own disks](members-fill-their-disks.md)

<details><summary>Bugs and smaller decisions</summary>

- [A stall of the MDS's disk counted against clients](commit-stall.md)
- [Two intact members elected no leader after the third had failed](failed-member-blocks-election.md)
- [A gateway was ready without a leader](gateway-is-ready-without-leader.md)
- [A leader that reached no data server kept leading](isolated-leader-keeps-leading.md)
- [A bad sector on the leader gave applications `EIO`](leader-read-error-fails-calls.md)
- [A leader hung after SIGTERM while a member was down](leader-shutdown-hangs-without-member.md)
- [A leader with a partly working network kept leading](leader-with-partial-network-keeps-leading.md)
- [An MDS crash during an upgrade stops the cluster](mds-crash-during-upgrade.md)
- [CPU cost of the metadata server](metadata-speed.md)
- [Replies that wait for no commit](read-only-replies.md)
- [Followers that were short of CPU deposed a running leader](slow-follower-deposes-leader.md)
- [A term that ended during its start crashed the member](ended-term-crashes-member.md)

</details>

## Restart, grace and sessions

- [Per-client grace](per-client-grace.md)
- [Exactly-once namespace changes across a restart](exactly-once-across-restart.md)
- [Restart speed](restart-speed.md)
- [A restart repaired Linux hosts' files that needed nothing](restart-repairs-clean-linux-files.md)

<details><summary>Bugs and smaller decisions</summary>

- [A dead job's truncate cut its retry's output](abandoned-change-runs-late.md)
- [A delayed request to the operator API ran after its call had ended](delayed-operator-request.md)
- [A wrong wall clock emptied the trash and reordered deletions](wall-clock-steps.md)
- [A slow or cut-off writer lost unsaved writes that conflicted with nothing](slow-writer-after-restart.md)
- [A writer that had saved everything blocked its file after a restart](saved-writer-blocks-file.md)
- [`Close` left the client's record at the MDS](close-leaves-client-record.md)
- [One error stopped a background task for the whole term](background-task-stops-at-error.md)
- [Many locks outlasted grace, and many waiters stopped all grants](many-locks-and-waiters.md)
- [Reads of a file with many links stalled a cluster with an audited tree](audit-search-of-many-links.md)
- [An expired lease discarded the writes to a file with mode 444](expired-lease-fails-read-only-file.md)
- [The reopen after a rule change was audited as a denial](reopen-audits-false-denial.md)
- [A deletion destroyed a file that a client with an expired lease had open](expired-lease-loses-deleted-file.md)
- [A dead host's deleted file caused ENOSPC during grace](kept-file-fills-cluster-in-grace.md)
- [A layout's seqid did not wrap](layout-seqid-does-not-wrap.md)
- [A stale report counted as the current writer's](lost-session-report.md)
- [Linux reached a replaced file that was kept for a dead client](missed-grace-keeps-replaced-name.md)
- [The permission of a reclaim](reclaim-permission.md)
- [A removed file caused ENOSPC during grace](removed-file-fills-cluster-in-grace.md)
- [One file's reopen blocked a whole client](reopen-blocks-session.md)
- [A replayed truncate kept its own mount from reclaiming](replay-blocks-reclaim.md)
- [A create that had taken effect gave `ENOENT`](repeated-create-misses-moved-directory.md)
- [A repeated create erased another client's saved append](repeated-create-truncates.md)
- [A create that was answered on a lost session blocked readers for 80 s](replayed-create-blocks-readers.md)
- [A restart deleted a file that an expired open kept](restart-deletes-kept-file.md)
- [A second MDS crash caused the repair of a clean file](second-restart-repairs-clean-file.md)
- [A timeout deleted a file that an expired open kept](timed-out-mirrors-delete-kept-file.md)
- [A commit that was repeated after two restarts gave `ErrDataLost`](two-restarts-give-data-lost.md)
- [Waiting requests took all of a client's slots, and its accepted writes were discarded](waiting-requests-fill-slots.md)
- [An expired lease or a new export rule took the rights of open files](expired-opens-keep-rights.md)

</details>

## Data server store

- [Data server storage engine](object-store.md)
- [Cleaning and defragmenting the store](store-cleaning.md)
- [Shared blocks and file clones](shared-blocks.md)
- [A hybrid store for hard disks](hybrid-store.md)
- [Rebuilding a data server's index](index-rebuild.md)
- [A full store and a full disk](full-disk.md)
- [Latency and capacity of the nightly run on one machine](sync-interval.md)

<details><summary>Bugs and smaller decisions</summary>

- [Concurrent overwrites gave ENOSPC on a cluster with free space](concurrent-overwrites-give-enospc.md)
- [A dead writer's appends kept the space of a deleted file](dead-writer-pins-deleted-space.md)
- [A snapshot took a file for closed while its writer waited](snapshot-misses-waiting-writer.md)
- [An unfinished repair blocked the reads of a snapshot](stalled-repair-blocks-snapshot-read.md)
- [After a snapshot, setting an mtime waited for a clone](snapshot-blocks-explicit-mtime.md)
- [A write after a deletion got ENOSPC](early-enospc-after-deletion.md)
- [A growing file outran its repair](growing-file-outruns-scrub.md)
- [A compaction made a full store refuse writes early](index-size-during-compaction.md)
- [A real bad sector was never repaired](medium-error-never-repaired.md)
- [One bad sector or bit took a whole store offline](one-sector-stops-store.md)
- [The repair of an open file ignored freed space](open-file-ignores-freed-space.md)
- [An index rebuild trusted filter blocks that it had not checked](rebuild-trusts-filter-blocks.md)
- [Temporary files kept the scrub from returning to old files](scrub-never-wraps.md)
- [A count of the trash refused a later wait for space](stale-refusal-gives-enospc.md)
- [Deletions on an offline server did not prevent ENOSPC](stalled-deletion-gives-enospc.md)
- [A transient read error destroyed intact blocks](transient-read-error-destroys-blocks.md)
- [An unmounted disk was recreated below its mount point](unmounted-disk-is-recreated.md)
- [A link replaced the page list of a segment](link-replaces-page-list.md)
- [Trailing zeros hid an old hard disk](trailing-zeros-hide-old-disk.md)
- [Snapshots prolonged the scrub](snapshots-prolong-scrub.md)
- [A server with clones crashed after the loss of both indexes](lost-indexes-crash-server.md)
- [The cleaning of many clones stopped their reads](many-clones-stall-cleaner.md)
- [A hybrid store watched only its SSD](fast-directory-hides-hard-disk.md)
- [Deleted versions kept a server from freeing space](deleted-versions-block-freeing.md)
- [One hung read stalled unrelated files](hung-sector-stalls-unrelated-files.md)
- [An idle hybrid server exited without free descriptors](descriptor-limit-stops-hybrid-server.md)

</details>

## Server health, placement and maintenance

- [Busy disks, slow disks and the memory of a data server](overload.md)
- [Data servers with a slow or blocked link](gray-data-servers.md)
- [Fair sharing](fair-sharing.md)
- [Deciding whether a host can stop](stop-check.md)
- [Spellings of a failure domain](failure-domain-spellings.md)

<details><summary>Bugs and smaller decisions</summary>

- [drain did not drain a server that had timed out](drain-ignores-returning-server.md)
- [`status` omitted an online data server](duplicate-name-hides-online-server.md)
- [A damaged mirror on a full server was never replaced](full-server-blocks-its-domain.md)
- [A hung host with most of the disks stayed healthy](hung-majority-of-disks.md)
- [Under load, running data servers were taken for offline](load-taken-for-failure.md)
- [One lost control connection blocked files](lost-control-connection.md)
- [One full server was taken for a full cluster](outage-taken-for-full-cluster.md)
- [Readers hid a slow or hung disk](readers-hide-slow-disk.md)
- [A rebalance ran while files were at risk](rebalance-runs-with-files-at-risk.md)
- [rebalance moved no sparse file](rebalance-skips-sparse-files.md)
- [A rebalance ignored a server that returned](rebalance-uses-loads-from-before-wait.md)
- [The reboot procedure canceled a drain](reboot-cancels-drain.md)
- [A reboot canceled the drain of a stopped disk](reboot-cancels-drain-of-stopped-disk.md)
- [A refused removal drained a disk](refused-removal-drains-disk.md)
- [A removed file without mirrors blocked remove-server](removed-lost-file-blocks-remove-server.md)
- [A removed server returned as `active`](removed-server-returns-active.md)
- [`status` omitted a disk after an exchange of mount points](reordered-disks-hide-online-disk.md)
- [set-mirrors missed renamed files](set-mirrors-skips-renamed-files.md)
- [`ok-to-stop` approved the leader of partitioned followers](stop-approved-despite-follower-partition.md)
- [`ok-to-stop` ignored a blocked link, a full member and isolated followers](stop-approved-despite-known-faults.md)
- [`wait` and `ok-to-stop` ignored damage that a data server knew](stop-approved-despite-known-damage.md)
- [An upgraded MDS waited for servers that had been drained and stopped](upgrade-waits-for-drained-servers.md)
- [A rebalance duplicated the blocks of snapshots](rebalance-duplicates-snapshots.md)

</details>

## Linux NFS client

- [Relayed Linux hosts](relayed-linux-hosts.md)
- [What the declaration `linux-sync` lets the MDS assume](linux-sync-hosts.md)
- [Linux refreshes its size before a lock](linux-size-refresh.md)
- [The write-back of a killed Linux write](killed-linux-writes.md)
- [Appends under a separate lock file](lock-file-appends.md)
- [A host with `linux-sync` but without `sync`](false-linux-sync-declaration.md)
- [A direct flush waited for its own push](flush-waits-for-its-own-push.md)
- [FICLONE failed on a direct host](ficlone-gives-exdev.md)
- [An append zeroed another host's record](append-zeroes-other-hosts-record.md)
- [A recall canceled a quota's error](recall-cancels-quota-error.md)
- [What the Linux client's caches hide from every server](linux-stale-caches.md)
- [An overtaken relayed WRITE](overtaken-relayed-write.md)
- [Zeros beside a stalled relayed host](stalled-relayed-host.md)
- [Client profiles](client-profiles.md)
- [Making the stock Linux client work](linux-client.md)
- [Making close mean saved on Linux](linux-close.md)
- [Every handover from a Linux writer took 80 s](linux-indirect-layouts.md)
- [What stays open on the Linux client](linux-kernel-limits.md)

<details><summary>Bugs and smaller decisions</summary>

- [An append through /proc gave ESTALE after an MDS restart](append-through-proc-gives-estale.md)
- [A rename or a setxattr let a locked Linux append overwrite a record](attribute-barrier-loses-locked-append.md)
- [The search for a backchannel outlasted the grace period](backchannel-search-outlasts-grace.md)
- [O_TRUNC through a bind mount gave ESTALE](bind-mounted-file-gives-estale.md)
- [Flushes that competed for a quota blocked a reader](competing-flushes-block-reader.md)
- [The retry of a blocked repair made a direct write return 0](damage-retry-makes-direct-write-return-zero.md)
- [After its lease expired, Linux lost deleted and read-only files](expired-lease-fails-linux-opens.md)
- [Exemptions for a final attempt let O_TRUNC pass by a former name](final-attempt-exemptions-lose-data.md)
- [The final attempt of a Linux open was refused](final-attempt-of-open-is-refused.md)
- [Linux opened a file that a rename had replaced](late-replacement-reaches-replaced-file.md)
- [A create below two renamed directories gave ESTALE](two-renamed-directories-fail-create.md)
- [A follower of an indirect copy got zeros](follower-of-indirect-copy-gets-zeros.md)
- [A follower of a large Linux copy read zeros](follower-of-large-copy-gets-zeros.md)
- [A write by a former name passes after concurrent opens](former-name-write-in-exemption.md)
- [A header write under a lock lost another host's record](header-write-loses-locked-append.md)
- [A follower read zeros while Linux appended and a third host overwrote](header-write-reveals-hidden-tail.md)
- [A held reply blocks a Linux host after an MDS restart](held-reply-blocks-linux-after-restart.md)
- [A scattered indirect flush overloaded the MDS](indirect-flush-floods-mds.md)
- [A Linux flush after a truncate to 0 never returned](indirect-flush-of-truncated-file-hangs.md)
- [An indirect layout named the mirror that the host could not reach](indirect-layout-names-unreachable-mirror.md)
- [An indirect read gave zeros beyond a truncate](indirect-read-beyond-truncate.md)
- [An MDS restart failed indirect writes](indirect-write-fails-at-restart.md)
- [An indirect write ran once for each mirror](indirect-write-runs-twice.md)
- [A killed Linux rename deletes its open target](killed-linux-rename-deletes-target.md)
- [O_TRUNC through a removed directory destroyed a file with another link](link-in-removed-directory-truncates-file.md)
- [A Linux host's change could run twice after a long partition](linux-change-runs-twice.md)
- [A Linux commit cleared a later set-ID bit](linux-chmod-before-commit.md)
- [A reader of concurrent Linux appends got zeros](linux-concurrent-append-holes.md)
- [Concurrent flushes canceled each other's writes](linux-concurrent-grants.md)
- [A Linux create ran twice after two partitions](linux-create-runs-twice.md)
- [A Linux read of a lost block never ended](linux-damaged-read.md)
- [A delayed mirror left old pages in a Linux reader](linux-delayed-mirror.md)
- [Two Linux hosts could both win O_EXCL](linux-equal-verifiers.md)
- [A second host's exit left pages that undid a saved write](linux-exit-beside-marked-host.md)
- [An exiting process gave up its flush](linux-exit-skips-flush.md)
- [A failed Linux rename deleted its target](linux-failed-rename.md)
- [A recall at the start of a flush hangs Linux](linux-fallback-hang.md)
- [A synced file got a mark without a timer](linux-false-dirty-mark.md)
- [A very late duplicate WRITE could overwrite a newer one](linux-late-duplicate-write.md)
- [A listing omitted what Linux had synced](linux-listing-size.md)
- [Linux lost synced appends](linux-lost-append.md)
- [A marked file blocked its directory on a FUSE mount](linux-mark-blocks-directory.md)
- [A mark ended before the write-back](linux-mark-outlasted.md)
- [The mtime was the time of the Linux close](linux-mtime-of-close.md)
- [Linux wrote to a removed file](linux-open-of-removed-file.md)
- [Linux opened a file through a name that it had lost](linux-opens-lost-name.md)
- [A Linux close waited, and a setxattr ran twice](linux-optional-attributes.md)
- [A Linux host's own commit hid another host's write](linux-page-cache.md)
- [Another host's fallocate blocked a shared file for 80 s](linux-read-layout-marks-writer.md)
- [Linux read an append that was then discarded](linux-reads-discarded-tail.md)
- [A Linux rename over an open file was not atomic for creates and listings](linux-rename-lets-create-replace-target.md)
- [A write after fdatasync on Linux kept the old attributes](linux-saved-write-keeps-attributes.md)
- [A user's write under root's layout kept a set-ID bit](linux-shared-layout-of-root.md)
- [A follower read zeros during a Linux flush](linux-size-in-mid-flush.md)
- [The documented Linux mount lost closed files](linux-sync-option.md)
- [A host's own mark let it pass another host's mark](linux-two-marked-hosts.md)
- [A recall canceled a flush without a mark](linux-unmarked-recall.md)
- [A Linux fsync never left an unreachable mirror](linux-unreachable-mirror.md)
- [Writes through the MDS exposed zeros](linux-write-order.md)
- [Listings kept a growing file's old size on a Linux host](listing-keeps-old-size-on-linux.md)
- [ftruncate after a lock did nothing](locked-truncate-does-nothing.md)
- [A store to a mapping undid another host's write to the next page](mapped-store-undoes-locked-write.md)
- [With nconnect, a recall on a lost session delayed the reclaim](nconnect-delays-reclaim.md)
- [Concurrent opens below a once-renamed directory gave ESTALE](opens-below-renamed-directory-give-estale.md)
- [A listing or a close let a locked Linux append overwrite a record](partial-attributes-lose-locked-append.md)
- [A partial write-back ended a mark](partial-write-back-ends-mark.md)
- [Linux hung if another host wrote a file during its first flush](recall-of-first-flush-hangs.md)
- [Opens of a once-renamed file by a valid path give ESTALE](refusals-exceed-linux-open-attempts.md)
- [A rename broke the descriptors of a host whose lease had expired](rename-fails-state-recovery.md)
- [A rename hid the size from a Linux reader with a lock](rename-hides-size-from-locked-reader.md)
- [A replaced hard link let a locked Linux append overwrite a record](replaced-link-loses-locked-append.md)
- [Linux calls hung at a paused data server after an MDS restart](restart-beside-paused-server-hangs-linux-write.md)
- [A restart during a downgrade cost a Linux host its lock](restart-in-downgrade-loses-linux-lock.md)
- [An append during a reclaim overwrote a saved record](restart-lets-locked-append-overwrite.md)
- [A close beside a reader made unrelated jobs skip their flushes](return-overtakes-linux-layoutget.md)
- [A rewritten file keeps its lost flush](rewrite-keeps-lost-flush.md)
- [A file got its former size after its mirrors had timed out](timed-out-mirrors-hide-synced-size.md)
- [After a touch, a Linux host's close moved the mtime](touch-makes-linux-close-move-mtime.md)
- [O_TRUNC through a former name still destroyed the renamed file](truncating-open-escapes-name-history.md)
- [A new lease hid a synced write](new-lease-hides-synced-write.md)
- [A rewritten file kept the tail of a dead writer](rewrite-keeps-tail-of-dead-writer.md)
- [truncate, chmod and unlink reached a renamed file](change-by-former-name.md)
- [Linux cannot rename a directory that another host has moved](rename-of-moved-directory-gives-estale.md)
- [A direct host's close lost mapped stores](relayed-mappable-descriptors.md)
- [A restart during a size refresh cost a Linux host its locks](restart-in-size-refresh-loses-lock.md)
- [A removal that the history lacked counted as none](unknown-removal-counts-as-none.md)

</details>

## Client write path

- [The Go client's write path](client-write-path.md)
- [Which unsaved writes a client may repeat](write-back.md)
- [Late commits and explicit attributes](late-commit.md)
- [A writer that cannot reach a mirror](write-relay.md)
- [A saved write without goroutine handoffs in the client](client-callbacks.md)

<details><summary>Bugs and smaller decisions</summary>

- [`close` succeeded after its mapped pages were discarded](close-hides-failed-write-back.md)
- [A call behind another on the same File ignored its context](concurrent-write-ignores-context.md)
- [A cutoff between two grants discarded an overwrite](cutoff-after-layout-return-discards-overwrite.md)
- [Another writer's error report discarded a cut-off client's overwrite](error-report-discards-absent-writer.md)
- [A write that is saved after a lease expiry gets the time of the save](expired-lease-moves-mtime.md)
- [A writer that died while it waited left new bytes with the old mtime](killed-waiting-writer-keeps-mtime.md)
- [Large appends exceeded the limit of unsaved writes](large-appends-exceed-unsaved-limit.md)
- [A change that had waited for an hour got EIO](long-refusal-gives-eio.md)
- [A layout commit whose reply is lost](lost-commit-reply.md)
- [Earlier stores through a mapping replaced an explicit mtime](mapped-store-resets-mtime.md)
- [A group member's write cleared a set-GID bit](member-write-clears-set-gid.md)
- [A Linux writer discarded overwrites after a missed grace period](missed-grace-discards-overwrite.md)
- [A refused commit reserves the next grant](refused-commit-reservation.md)
- [A repeated commit moved the mtime to the end of an outage](repeated-commit-moves-mtime.md)
- [A repeated commit undid an explicit mtime and a set-ID bit](repeated-commit-undoes-attributes.md)
- [TCP's backoff outlasted the timeout of a write to an overloaded server](retransmission-backoff-causes-repair.md)
- [Saving a file moved its ctime, and `git rebase` saw local changes](save-moves-ctime.md)
- [A second cut-off writer discarded the overwrites of the first](second-cutoff-discards-overwrite.md)
- [A short cutoff discarded accepted writes](short-cutoff-discards-writes.md)
- [A slow client lost its unsaved writes](slow-client-loses-writes.md)
- [A mirror moved between two slow disks without end](slow-host-blocks-writer.md)
- [A late commit clears a newer set-ID bit](superseded-commit-clears-set-id.md)
- [The tail beyond the size](uncommitted-tails.md)
- [An unlock succeeded after its write was discarded](unlock-hides-discarded-write.md)
- [A program kept its set-ID bit with another user's bytes](write-keeps-set-id.md)

</details>

## Locks

- [A queue for lock waiters](lock-queue.md)
- [Locks that outlast their lease](expired-locks.md)
- [Directory locks](lock-limits.md)

<details><summary>Bugs and smaller decisions</summary>

- [An abandoned append blocked locks](abandoned-append-blocks-locks.md)
- [A canceled lock call made a close release a held lock](canceled-lock-releases-held-lock.md)
- [The ioctls of `chattr` waited for their own inode lock](chattr-waits-for-inode-lock.md)
- [A close during a canceled lock call left a lock held](close-during-canceled-lock-keeps-lock.md)
- [A new descriptor inherited the OFD lock of a closed one](closed-ofd-lock-is-inherited.md)
- [Lock waiters lost their order when the holder died](dead-holder-reorders-lock-waiters.md)
- [A killed process kept its `fcntl` lock](killed-holder-keeps-lock.md)
- [`flock -w` did not time out during an outage](lock-timeout-waits-for-outage.md)
- [A host that had lost its lock could still store through a mapping](lost-lock-holder-stores.md)
- [A lost lock discarded the stores of later opens](lost-lock-discards-later-stores.md)
- [A read-only rule failed the reads of an open file](read-only-rule-fails-reads.md)
- [Many waiters for one lock nearly stopped it](many-lock-waiters-stall.md)
- [Nested shared locks stalled for ever longer behind a writer](nested-shared-locks-stall-behind-writer.md)
- [Overlapping readers starved a write lock](readers-starve-write-lock.md)
- [A refused read lock downgraded the caller's write lock](refused-lock-downgrades-held-lock.md)
- [A restart after a close cost the next holder its lock](restart-after-close-loses-next-lock.md)
- [A listing let a locked read end early](listing-lets-locked-read-end-early.md)
- [A truncate ran after its lock was lost](lost-lock-holder-truncates.md)

</details>

## Names, attributes and permissions

- [Namespace layout and locking](namespace.md)
- [Export rules: storage, live changes and subtrees](export-rules.md)
- [A restart failed the open files of a confined host](restart-fails-files-of-confined-host.md)
- [Root squash destroyed ordinary users' open files](export-change-destroys-open-files.md)
- [POSIX ACLs](posix-acls.md)
- [Host certificates and TLS](host-certificates.md)
- [The audit log](audit-log.md)
- [Caller flags: hidden groups and access times](caller-flags.md)
- [Export rules, forwarding and limits before authentication](access-control.md)
- [Clock steps, atime, groups, and access that outlived its revocation](posix-and-access-fixes.md)
- [fallocate, holes, RENAME_NOREPLACE and user namespaces](sparse-files-and-capabilities.md)

<details><summary>Bugs and smaller decisions</summary>

- [Concurrent moves of directories give `ESTALE`](concurrent-directory-moves-give-estale.md)
- [Concurrent removals of one tree gave ESTALE](concurrent-removeall-gives-estale.md)
- [A delayed `rmdir` made a moved directory look empty](delayed-rmdir-hides-live-directory.md)
- [cp and mv replaced a file with a link to itself](file-replaced-by-its-own-link.md)
- [ESTALE after a lease expiry during an open](interrupted-open.md)
- [`link` of an open file gave `ENOENT`](link-of-open-file-gives-enoent.md)
- [A listing hid a client's own saved write](listing-hides-closed-write.md)
- [A listing used the reader's permission instead of the opener's](listing-ignores-opener.md)
- [`mkdir` of a name that was just renamed gave `ESTALE`](mkdir-of-renamed-name-gives-estale.md)
- [A directory that another host had moved gave `ESTALE`](moved-directory-gives-estale.md)
- [An open directory loses its rights](open-directory-loses-rights.md)
- [`..` was the old parent after another host moved the working directory](parent-path-stale-after-move.md)
- [RemoveAll failed for a missing name](remove-all-fails-for-missing-name.md)
- [`fstat` of a removed FIFO gave `ESTALE`](removed-fifo-gives-estale.md)
- [`chmod` and `truncate` rarely gave `ESTALE` for a name that another host removed](removed-name-gives-estale.md)
- [A rename beside a `stat` succeeded without effect](rename-beside-stat-succeeds-twice.md)
- [One rename succeeded on several hosts](rename-succeeds-on-two-hosts.md)
- [A moved directory gives `ESTALE` on a mount in its own PID namespace](renamed-name-gives-estale-in-pid-namespace.md)
- [Go path calls failed on a name that was being replaced](replaced-name-gives-estale.md)
- [rmdir on Linux removed a file](rmdir-removes-file.md)
- [An upgrade denied a user with many groups on an old mount](upgrade-denies-user-with-many-groups.md)
- [Set-group-ID bits of callers outside the mount's PID namespace](set-gid-outside-pid-namespace.md)
- [A listing shows half of a rename](listing-shows-half-of-rename.md)

</details>

## Client cache and FUSE

- [The exact client cache](client-cache.md)
- [Pushing changes to the kernels of other mounts](pushed-file-versions.md)
- [A guard for silent mounts, and waits without guesses](cache-guard.md)
- [Pushes through an MDS restart, and idle files after a fault](pushes-through-restarts.md)
- [Wait cycles of pushes and truncates](push-wait-cycles.md)
- [`O_TRUNC` as an ordinary truncate, and missed pushes](truncating-open.md)
- [Caching `O_RDWR`, and depending less on tracing](cached-read-write-opens.md)
- [`ETXTBSY` across hosts](running-programs.md)
- [Wrong results of the FUSE mount](fuse-correctness.md)
- [Speed of the FUSE mount](fuse-speed.md)
- [Letting the kernel cache names exactly](kernel-cache.md): removed, because it was not exact
- [What the FUSE mount lets the kernel cache](fuse-caching.md): its delegations are replaced by the exact client cache

<details><summary>Bugs and smaller decisions</summary>

- [A write-back undid other hosts' saved writes](write-back-sends-stored-bytes.md)
- [A store of a cut-off host undid a later saved write](cut-off-store-undoes-saved-write.md)
- [A failed direct write removed another host's append](failed-direct-write-truncates.md)
- [An earlier write undid a synced store](earlier-write-undoes-synced-store.md)
- [A killed writer undid a later synced store](killed-writer-undoes-synced-store.md)
- [A truncate was missed by a host that was truncating or opening the file](concurrent-truncates.md)
- [A record of mappings, transfers, truncates and locks under faults](page-cache-record.md)
- [An evicted writer's `fsync` returned before its push](evicted-writer-skips-push.md)
- [A killed mount could not exit](killed-mount-cannot-exit.md)
- [Bugs of the FUSE mount that no reply or wait prevents (open)](kernel-limits-of-fuse.md)
- [`access` called a snapshot writable, and a denied `stat` unmounted a nested mount](permission-check-errors.md)
- [A dead mount refused its successor, and file handles went stale](dead-mount-point-and-file-handles.md)
- [A refused write was read, and erased a store](refused-write-replaces-cached-data.md)
- [`munmap` saved nothing after another process's truncate](munmap-after-truncate-saves-nothing.md)
- [A push counted as applied although it was not](unapplied-push-is-confirmed.md)
- [A Linux host's append was confirmed without its size](revocation-keeps-size-beside-writer.md)
- [A truncating host missed a save](save-beside-truncate-is-missed.md)
- [Files with `O_RDWR` had no guard, and `fstat` undid a revocation](guard-for-read-write-files.md)
- [Resizes on two hosts gave readers SIGBUS](resize-fails-readers.md)
- [A direct read missed a store on Linux 6.1](direct-read-misses-own-store.md)
- [A stalled append overwrote zeros, was torn, or was read at a wrong offset](stalled-appends.md)
- [A background save tore a cached append](background-save-tears-append.md)
- [A page fault on the buffer splits a cached append](buffer-fault-splits-append.md)
- [The guard needed more than its second](guard-needs-more-time.md)
- [An eviction ended the extension of a push lease](eviction-ends-lease-extension.md)
- [The guard's search for dirty pages outlasted the push lease](slow-search-outlasts-push-lease.md)
- [The kernel kept a truncated size if no path led to the mount](unreachable-root-keeps-size.md)
- [A shared mapping of an appender gives `ENODEV`](appender-mapping-gives-enodev.md)
- [The parts of an asynchronous append were reordered](async-append-reordered.md)
- [A cached extending write deadlocked with a short READ](cached-write-after-truncate-stalls.md)
- [`chmod` lowered the kernel's size](chmod-lowers-kernel-size.md)
- [A file's creator overwrote another client's append](creator-append-overwrites-saved-append.md)
- [A direct read into a shared mapping was lost](direct-read-into-mapping-is-lost.md)
- [An extra io_uring completion misplaced a read](extra-completion-misplaces-read.md)
- [A fallocate beside another host's truncate left zeros](fallocate-beside-truncate-leaves-zeros.md)
- [A follower read a cached append at the wrong offset](follower-reads-cached-append.md)
- [Writes and stats waited for a job that had once read the file](former-reader-stalls-calls.md)
- [The mount inferred the kernel's size and pages](inferred-kernel-size-and-pages.md)
- [The kernel's timeouts outlasted the cache's lease](kernel-timeouts-outlast-lease.md)
- [A late reply zeroed bytes that were appended after a truncate](late-reply-zeroes-appended-bytes.md)
- [A client's lease did not age while its host was suspended](lease-stops-in-suspension.md)
- [A reader got zeros after another host's truncate](open-after-truncate-reads-zeros.md)
- [A read after `chmod` waited 5 s on a mount in its own PID namespace](read-after-chmod-stalls-in-pid-namespace.md)
- [A read beside `O_TRUNC` on the same host gave zeros](read-beside-rewrite-gives-zeros.md)
- [A read beside another host's truncate gave zeros](read-beside-truncate-gives-zeros.md)
- [Linux read zeros beyond another host's truncate](read-beyond-truncate-gives-zeros.md)
- [A cached reader missed another host's overwrite](reader-misses-unlocked-overwrite.md)
- [Readers got pages that the kernel had zeroed for another host's truncate](readers-get-pages-zeroed-by-truncate.md)
- [`RWF_APPEND` to a registered descriptor overwrote an append](registered-append-overwrites.md)
- [A registered io_uring write hid an append](registered-write-misplaces-append.md)
- [A rename beside a mapping deadlocked the whole mount](rename-beside-mapping-deadlocks-mount.md)
- [Another host can overwrite a running program](running-program-is-overwritten.md)
- [The second unlock of a descriptor saved no mapped stores](second-unlock-skips-mapped-stores.md)
- [`SEEK_END` stalled after another process's `utime`](seek-after-chmod-stalls.md)
- [A seek after `O_TRUNC` waited on a restricted mount](seek-after-truncating-open-stalls.md)
- [Calls under the inode's lock wait for 2 s beside a cached appender](seek-beside-cached-appender-stalls.md)
- [`sendfile` gave zeros after a truncate beside an `O_RDWR` descriptor](sendfile-beside-read-writer-gives-zeros.md)
- [`sendfile` never saw another host's append](sendfile-stops-at-old-size.md)
- [A reader's unlock lost a direct read into a mapping](shared-unlock-loses-direct-read.md)
- [Releasing a shared lock saves no mapped stores](shared-unlock-skips-mapped-stores.md)
- [A slow cached write gave a mapping SIGBUS](slow-cached-write-fails-readers.md)
- [A slow fallocate gave a mapping SIGBUS](slow-fallocate-fails-readers.md)
- [`syncfs` and `munmap` return before the save](sync-and-munmap-return-before-save.md)
- [A local truncate deadlocked with a short READ](truncates-on-two-hosts-block-reader.md)
- [Truncates on two hosts give SIGBUS and EINTR](truncates-on-two-hosts-give-sigbus.md)
- [`writev` tore appends, and `RWF_APPEND` by AIO overwrote them](vector-append-is-torn.md)
- [Shutdown and Unlock returned before a pending push](shutdown-returns-before-push.md)
- [The deletion of a snapshot shortened a listing](deleted-snapshot-shortens-listing.md)
- [A link to a restored file gave ENOENT](link-of-restored-file-gives-enoent.md)
- [A walk of a tree grew the mount without a bound](tree-walk-grows-mount-memory.md)
- [A revocation waited for the reads that waited for it](revocation-waits-for-its-own-reads.md)
- [Many locked pages kept a silent mount's old ones](locked-pages-keep-old-pages.md)

</details>

## Mount lifecycle

- [Starting before a dependency exists](late-dependencies.md)

<details><summary>Bugs and smaller decisions</summary>

- [The mount helper deadlocked under `x-systemd.automount`](automount-deadlocks-mount-helper.md)
- [Concurrent mount helpers stacked their mounts](concurrent-helpers-stack-mounts.md)
- [An exiting process cannot be killed during an outage](exit-in-outage-is-unkillable.md)
- [Some fatal signals did not end a wait on a FUSE mount](fatal-signal-does-not-end-wait.md)
- [A mount died after its logger had exited](logger-exit-kills-mount.md)
- [The mount process could keep running after its unmount](mount-outlives-unmount.md)
- [A new mount accepted the MDS of the second release](new-mount-accepts-older-mds.md)
- [An open could not be killed during an outage](open-unkillable-behind-read.md)
- [SIGTERM of a mount lost dirty mapped pages](sigterm-drops-mapped-stores.md)
- [SIGTERM of a detached mount unmounted its successor](sigterm-unmounts-successor.md)
- [The mount helper kept a dead mount whose path had a trailing slash](trailing-slash-keeps-dead-mount.md)
- [A pending write-back made other changes unkillable](write-back-makes-changes-unkillable.md)
- [An unmounted client evicted its successor](unmounted-client-evicts-successor.md)

</details>

## Quotas and usage

- [Directory quotas](directory-quotas.md)
- [du and find on the MDS](du-and-find.md)
- [Load by client and user, and a truthful health](usage-accounting.md)

<details><summary>Bugs and smaller decisions</summary>

- [One Linux writer at a quota blocked its close and other hosts](close-at-quota-blocks-file.md)
- [Concurrent Linux writers exceeded a quota](concurrent-linux-writers-exceed-quota.md)
- [A short cutoff cost a writer its reserved quota](cutoff-loses-quota-reservation.md)
- [Many concurrent Linux flushes exceed a quota](eight-flushes-exceed-quota.md)
- [An extension waited for its own file's reservation](extension-waits-for-own-reservation.md)
- [A follower read zeros near a quota](follower-in-quota-gets-zeros.md)
- [An O_DIRECT write at a quota returned 0](linux-direct-write-at-quota.md)
- [A Linux writer exceeded a byte quota](linux-writer-exceeds-quota.md)
- [A move into a quota waits for a dead writer, and blocks other calls](move-into-quota-blocks-source-directory.md)
- [A move into a quota discarded accepted writes](move-into-quota-discards-writes.md)
- [A new writer exceeded a lowered quota](new-writer-exceeds-lowered-quota.md)
- [The successors of a dead writer exceeded a lowered quota](new-writers-exceed-lowered-quota.md)
- [A revoked successor exceeded a lowered quota](paused-successor-exceeds-lowered-quota.md)
- [A disk quota stopped a store, and a failed manifest write was a panic](quota-and-manifest-failures.md)
- [A quota's usage wraps at 16 EiB](quota-usage-wraps.md)
- [A closed and removed file caused EDQUOT](removed-file-causes-edquot.md)
- [A removed file filled its quota during grace](removed-file-fills-quota-in-grace.md)
- [A revocation cost a cut-off writer its reserved quota](revocation-loses-quota-reservation.md)
- [After a fault, a Linux host's later writes exceed the quota](synced-writer-exceeds-quota-after-fault.md)
- [Restores and new limits exceed a quota](quota-exceeded-by-restores.md)

</details>

## Trash

- [The trash](trash.md)

<details><summary>Bugs and smaller decisions</summary>

- [Concurrent trash restores separated hard links](concurrent-trash-restores-separate-links.md)
- [A killed trash restore separated the names of a symbolic link](killed-trash-restore-separates-links.md)
- [The trash overlooked files with hard links](linked-trash-gives-enospc.md)
- [A trash restore in several parts lost the mtimes of directories](partial-trash-restore-loses-mtime.md)
- [A trash restore in two parts returned a lock directory](partial-trash-restore-returns-lock-directory.md)
- [A trash restore in several parts separated hard links](partial-trash-restore-separates-links.md)
- [A partial trash restore split a series](partial-trash-restore-splits-series.md)
- [A purge kept the name of its file](purge-keeps-file-name.md)
- [A purged directory held back a file in a trash restore](purged-directory-holds-back-file.md)
- [A second restore from the trash undid an older deletion](repeated-trash-restore-undoes-older-series.md)
- [A metadata restore emptied the trash](restore-empties-trash.md)
- [A trash restore returned a linked lock beside a restored database](restored-database-returns-linked-lock.md)
- [A restored hard link stayed in another quota](restored-link-keeps-former-quota.md)
- [A repeated trash restore lost mtimes and hard links](resumed-trash-restore-loses-attributes.md)
- [A short retention separated restored hard links](short-retention-separates-links.md)
- [A stalled disk caused repeated purges of the trash](stalled-deletion-repeats-trash-purge.md)
- [Temporary files caused a purge of the trash](temporary-files-purge-trash.md)
- [A private directory left the trash before the files below it](trash-ancestor-expires-before-its-files.md)
- [Steady deletions into the trash postponed ENOSPC](trash-churn-blocks-enospc.md)
- [`trash` commands selected another path after a symbolic link](trash-path-selects-other-file.md)
- [A dead host delayed the purge of the trash](trash-purge-in-grace.md)
- [`trash restore` accepted an MDS that lacks its checks](trash-restore-accepts-older-mds.md)
- [A merge lost the retention and the quota of a directory](trash-restore-drops-retention.md)
- [A restore from the trash exposes a file whose directory was renamed and removed](trash-restore-exposes-file-of-renamed-parent.md)
- [A restore from the trash made private files readable](trash-restore-exposes-private-files.md)
- [A trash restore returned a linked lock](trash-restore-returns-linked-lock.md)
- [`trash restore` silently returned an older version](trash-restore-returns-older-version.md)
- [A trash restore returned replaced files under Linux's temporary names](trash-restore-returns-temporary-names.md)
- [A restore from the trash rolled back a running database](trash-restore-rolls-back-running-sqlite.md)
- [trash restore --to failed for replaced files](trash-restore-to-missing-directories.md)
- [One restore undid several series of deletions](trash-restore-undoes-several-series.md)
- [A restore from the trash brought back journals and locks](trash-restores-working-files.md)
- [A restore from the trash separated the names of a symbolic link](trash-separates-special-links.md)
- [A directory that was restored twice refused its own file](twice-restored-directory-refuses-old-file.md)
- [After an upgrade, a hard link could not be restored from the trash](upgrade-blocks-trash-restore-of-link.md)
- [The trash was purged for blocks that other files hold](trash-purged-for-shared-blocks.md)
- [trash restore --to failed at a file limit](trash-restore-to-fails-at-file-limit.md)
- [ENOSPC although space was about to be freed](pending-space-gives-enospc.md)

</details>

## Snapshots

- [Snapshots of directory trees](snapshots.md)
- [Writers waited behind a rebuild for a snapshot's clone](clone-waits-behind-rebuild.md)
- [A metadata restore did not know clones and retained files](restore-ignores-clones.md)
- [Snapshots blocked a drain, and a writer on full disks](retained-files-block-maintenance.md)
- [`snapshot restore` bypassed the rules of ordinary changes](snapshot-restore-bypasses-rules.md)
- [A transient read error damaged a snapshot](read-error-damages-snapshot.md)
- [A snapshot shared mirrors that still differed](snapshot-shares-undecided-mirrors.md)
- [A snapshot had the old mode with data that was written after `chmod`](snapshot-takes-writes-after-chmod.md)
- [replicate trusted that its destination was as it had left it](replicate-trusts-destination.md)
- [replicate reached files and trees outside its destination](replicate-leaves-destination.md)
- [A change of the interval deleted scheduled snapshots](interval-change-deletes-scheduled-snapshots.md)
- [Deep directories and hard links took quadratic memory](quadratic-memory-of-walks.md)
- [A restore failed for an audited directory that could not be moved back](restore-of-immovable-audited-directory.md)
- [A snapshot lacked a Linux flush that preceded its last write](clone-misses-linux-flush.md)
- [A snapshot restore left a link to a live file in the trash](snapshot-restore-leaves-link-in-trash.md)

## Backup and restore

- [Restoring the metadata](restore.md)

<details><summary>Bugs and smaller decisions</summary>

- [`backup --from-directory` wrote to the member's directory](offline-backup-writes-to-directory.md)
- [`ls -l` showed the backup's size for an unavailable file](listing-shows-size-of-backup.md)
- [backup replaced a symbolic link](backup-replaces-link.md)
- [One damaged block made a whole orphan unreadable](damaged-orphans-cannot-be-extracted.md)
- [`orphans extract` read every hole](extraction-reads-holes.md)
- [An interrupted restore could not be repeated](interrupted-restore-cannot-be-repeated.md)
- [A listing cached the backup's size of an unavailable file](listed-unavailable-file-has-size-of-backup.md)
- [A Linux host wrote into a file that was restored and removed again](open-reaches-file-removed-after-restore.md)
- [The orphans of a copied archive lacked its final zeros](orphan-of-copied-archive-is-short.md)
- [An outdated MDS replaced a good backup](outdated-mds-replaces-backup.md)
- [A repeated restore chose content from before the backup](repeated-restore-prefers-old-disk.md)
- [A restore adopted a partial mirror](restore-adopts-partial-mirror.md)
- [A restore could adopt a revoked writer's bytes or undo a truncate](restore-chooses-wrong-content.md)
- [A restore did not report an overwrite under an old grant](restore-hides-overwrite.md)
- [A restore did not report the overwrite of a file that was then moved](restore-hides-overwrite-of-moved-file.md)
- [A restore put a set-ID bit on later bytes](restore-keeps-set-id.md)
- [A job that ran through a restore overwrote its synced append](restore-loses-append-of-running-job.md)
- [A restore made a shortened file neither readable nor an orphan](restore-loses-shortened-file.md)
- [A restore rejected a repaired mirror that was truncated after the backup](restore-loses-truncated-repaired-mirror.md)
- [A restore preferred a stale mirror to two repaired ones](restore-prefers-stale-to-repaired-mirrors.md)
- [A restore separated mirrors that were damaged in different blocks](restore-splits-damaged-mirrors.md)
- [The steps of a restore could not be followed](restore-steps-cannot-remove-server.md)
- [A restore cut the trailing hole of an unchanged file](restore-truncates-unchanged-file.md)
- [A restore promised a repair from a replaced disk](restore-waits-for-replaced-disk.md)
- [A deleted, open file read as zeros after a restore](restored-deleted-file-reads-zeros.md)
- [A second restore preferred an orphan of the first](second-restore-prefers-earlier-orphan.md)
- [A second restore rejected a mirror that was repaired before the first](second-restore-rejects-repaired-mirror.md)
- [An unavailable file had the size of the backup](unavailable-file-has-size-of-backup.md)
- [An update skips an unavailable file](update-skips-unavailable-file.md)
- [A metadata restore gave content from before its backup](restore-gives-outdated-content.md)
- [orphans extract failed when its handles expired](extraction-fails-for-expired-handles.md)
- [A clone and a repair chose different versions of a file in a snapshot](clone-and-repair-change-snapshot.md)
- [A snapshot took an mtime that was set after it began](snapshot-takes-later-mtime.md)
- [A short pause of one server failed the creation of a snapshot](paused-server-fails-snapshot.md)

</details>

## Transport, forwarders and gateways

- [RPC transport](rpc-transport.md)
- [XDR codec and NFS message types](wire-codec.md)
- [Requests that run to completion](run-to-completion.md)
- [Forwarders on the data servers, and the failover stall](forwarders.md)
- [The client's packages and private operations](private-operations.md)

<details><summary>Bugs and smaller decisions</summary>

- [A TCP reset crashed a data server](connection-reset-crashes-data-server.md)
- [Data servers forwarded hosts that a firewall kept from the MDS](forwarders-bypass-firewall.md)
- [A gateway's restart closed its NFS socket](gateway-restart-closes-socket.md)
- [A paused gateway delivered a dead job's truncate](paused-gateway-delivers-change.md)
- [A mirror that is also the forwarder](silent-forwarder.md)
- [A gateway accepted export options and ignored them](gateway-ignores-export-options.md)
- [A metadata restore revived removed rules and revoked certificates](metadata-restore-readmits-removed-host.md)
- [A narrowed export setting let a writer continue](narrowed-export-setting-lets-writer-continue.md)
- [The audit log omitted denials, or recorded them as successes](audit-omits-denials.md)
- [Queries of the audit log omitted accesses](audit-query-omits-accesses.md)
- [Quotas missed unlinked open files](quota-and-unlinked-open-files.md)
- [A squashed root lost its groups on FUSE](squashed-root-loses-groups-on-fuse.md)
- [Mode 711 permitted reads](execute-permission-grants-read.md)
- [A Linux host's root kept its rights after root squash](linux-host-keeps-rights-of-former-rule.md)
- [A gateway ignored member changes after a restore](gateway-ignores-members-after-restore.md)

</details>

## Commands and monitoring

- [Local clusters](local-cluster.md)
- [The cp command](copy-command.md)
- [Metrics and dashboard](monitoring.md)
- [Who records the dashboard's history](dashboard-history.md)
- [Metrics of a mount](mount-metrics.md)

<details><summary>Bugs and smaller decisions</summary>

- [Two commands misread a metadata server of the first release](commands-misread-first-release.md)
- [cp -r followed symbolic links inside its destination](copy-follows-symlink-in-destination.md)
- [A copy kept its set-ID bits for another owner](copy-keeps-set-id.md)
- [cp and mv ignored a final slash or dot](copy-of-symlink-contents.md)
- [`cp -r` onto hard links failed](copy-onto-hard-links-fails.md)
- [cp did not know when two paths were one file](copy-onto-itself-through-mount.md)
- [An empty path selected the root](empty-path-selects-root.md)
- [`init` under a private umask wrote an unreadable configuration](init-with-private-umask-prevents-start.md)
- [JSON output lost names that are not UTF-8](json-omits-raw-path.md)
- [The manual's metrics port stopped disks](metrics-port-stops-disks.md)
- [mv replaced one source with another](move-overwrites-other-source.md)
- [`mv` replaced one of its sources](move-replaces-source-in-destination.md)
- [One bad member in the list failed commands and data servers](one-member-fails-commands.md)
- [Operator commands selected another file after a symbolic link](operator-path-selects-other-file.md)
- [`cp -u` replaced a file that was rewritten after a failed overwrite](rewritten-file-keeps-partial-marker.md)
- [Trial of the runbook](runbook-trial.md)
- [Sizes and counts were misread](sizes-are-misread.md)
- [A space in a list of addresses disabled the later members](space-in-address-list.md)
- [A copy by a squashed root replaced a write-protected file](squashed-copy-replaces-protected-file.md)
- [`cp -a -u` under root squash took a file from its owner](squashed-update-takes-linked-file.md)
- [`cp -u` replaced a newer file because of an old marker](stale-marker-makes-update-overwrite.md)
- [The Go client changed files through names that end in a slash](trailing-slash-overwrites-file.md)
- [`cp -a -u` changed an owner through a former hard link](update-changes-owner-through-former-link.md)
- [`cp -a -u` changed the mode and the owner of a snapshot](update-changes-snapshot-mode.md)
- [cp removed a target before its replacement existed](update-deletes-linked-file.md)
- [`cp -a -u` could not add an xattr to a read-only file](update-fails-for-xattr-of-read-only-file.md)
- [`cp -a -u` failed for a linked file in a read-only directory](update-fails-in-read-only-directory.md)
- [cp wrote into a FIFO inside its destination](update-hangs-on-former-fifo.md)
- [cp -a -u ignored a new ACL](update-ignores-new-acl.md)
- [`cp -u` replaced a symbolic link instead of the file behind it](update-replaces-destination-link.md)
- [`cp -a -u` replaced a symbolic link to a linked file](update-replaces-link-to-linked-file.md)
- [cp -u took a partial file for a newer one](update-skips-partial-file.md)
- [`cp --delete` succeeded beside a killed copy's temporary file](migration-keeps-temporary-file.md)
- [`replicate` and `cp` accepted a clamped mtime](copy-accepts-clamped-mtime.md)
- [A restore failed for a data server that stalled for 3 s](restore-fails-for-stalled-server.md)
- [verify passed a file without a complete mirror](verify-passes-lost-file.md)
- [verify read every hole](verify-reads-holes.md)
- [`verify` reported a deleted file](verify-reports-deleted-file.md)
- [verify reported a moved mirror](verify-reports-moved-mirror.md)
- [verify reported the mirrors of a stalled server](verify-reports-stalled-server.md)
- [An export rule with an IPv6 zone lost its options](export-rule-with-zone-loses-options.md)
- [host add hung on a pipe](host-add-hangs-on-pipe.md)
- [The documented migration left differences, and exposed its top directory](migration-leaves-differences.md)
- [The purge took symbolic links in use](purge-deletes-symlink-in-use.md)
- [The purge took files in use](purge-takes-files-in-use.md)
- [A restore reported a change of unchanged export rules](restore-reports-unchanged-policy.md)
- [A pattern matched from the middle of a UTF-8 character](find-name-splits-utf8-character.md)
- [A healthy cluster under load was Degraded](load-degrades-healthy-members.md)
- [A repeated table of the configuration was ignored](repeated-table-is-ignored.md)
- [The dashboard and `status` misstated outages](dashboard-misstates-outages.md)
- [verify, orphans and backup had no audit entry](audit-omits-reads-by-commands.md)
- [cp read the holes of sparse files](copy-reads-holes.md)
- [The packaged program refused the names of LDAP users](packaged-program-refuses-directory-user.md)

</details>

## Speed and scale

- [The nightly benchmark](nightly-benchmark.md)
- [Speed of the nightly run on one machine](nightly-speed.md)
- [The full-size run on separate machines](scale-run.md)
- [The single witness set on separate machines](witness-set-on-separate-machines.md)
- [Small files](small-files.md)
- [Baseline](baseline.md)

<details><summary>Bugs and smaller decisions</summary>

- [What the fixes since 573aadc cost](cost-of-correctness-fixes.md)
- [Figures and run accounts that left the manual](earlier-figures.md)
- [Review of the speed changes](speed-review.md)
- [Where the nightly run's time goes](where-the-time-goes.md)

</details>

## Tests and reviews

- [Testing the promises, and testing the tests](promise-tests.md)
- [Deterministic simulation of recovery](simulation.md)
- [The checker's model](checker.md)
- [The nightly load with jobs on mounts, through repeated restarts](jobs-through-restarts.md)
- [Failure scenarios on real clusters](failure-scenarios.md)
- [Scheduling the scripts](script-scheduling.md)
- [The third release's losses and wrong answers](known-losses.md)
- [Recorded requests, checked against the promises](promise-check.md)
- [The check of the fourth release](release-check.md)
- [An independent fault check of the witnesses, the undo and the restore](fault-check-of-witnesses-and-undo.md)
- [Independent check of relayed and direct Linux hosts](linux-modes-check.md)
- [Independent check of pushes, cached `O_RDWR` and `ETXTBSY`](mount-check.md)

<details><summary>Bugs and smaller decisions</summary>

- [Checking late writes, reports and health](checker-late-writes.md)
- [The checker made no appends or exits through Linux](checker-with-linux-jobs.md)
- [Revisions of the conformance runs](conformance-runs.md)
- [Review of the correctness changes after the first release](correctness-review.md)
- [Design review](design-review.md)
- [A guest panicked with impossible processor flags](emulator-corrupts-guest-flags.md)
- [A crash of QEMU failed a FUSE script](emulator-crash-fails-script.md)
- [The promise check after the cache, forwarders and defragmentation](final-check.md)
- [Runs of the FUSE mount at a36214f](fuse-final-runs.md)
- [A guest's panic at boot failed a FUSE script](guest-panic-fails-fuse-script.md)
- [Review of the changes after `9503875`](late-changes-review.md)
- [The benchmark reported legal repairs as order violations](late-restart-gives-false-violations.md)
- [Review of library and system call contracts](library-contract-review.md)
- [The paused-writer tests waited for the wrong fence](paused-writer-test-waits-for-wrong-fence.md)
- [The simulation gave sequence witnesses to a run that has none](simulated-flush-without-witnesses.md)
- [Review against the specifications](specification-review.md)
- [Two mutants failed with other symptoms than their own](starved-mutants-fail-differently.md)
- [The checker's mutants escaped at random](mutants-escaped-at-random.md)
- [Reviews of fault tests that changed after a failure](test-change-reviews.md)
- [Bounding the load of the tests](test-load.md)
- [A stopped local cluster lost its ports](stopped-cluster-loses-ports.md)
- [Torn appends in 20 million simulated schedules](torn-appends-in-long-simulation.md)
- [The write-back in the simulation](write-back-simulation.md)
- [Independent checks after the fourth release](checks-after-fourth-release.md)
- [Tests that failed at random](timing-dependent-tests.md)
- [Scripts of the data servers that failed at random](timing-dependent-storage-tests.md)
- [Checks of snapshots and clones through faults](shared-block-checks.md)

</details>
