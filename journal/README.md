# Journal

Each entry records one design decision or bug: the problem, the options with their numbers, and what failed. An entry describes the code
of its time, and [`docs/`](../docs) describes the present. Each section lists the design entries, the current one first, and then the others.

## Repair and mirror trust

- [The components of `recovery.File`](recovery-components.md)
- [The current prefix of an object](current-prefix.md)
- [Counting repairs before they are queued](repair-backlog.md)
- [The recovery state machine](repair-state-machine.md)
- [Why a layout covers the whole file](whole-file-layouts.md)
- [The copy protocol between data servers](copy-protocol.md)
- [Rebuild speed, progress and rebalancing](rebuild.md)
- [Extra mirrors of files with many readers](extra-mirrors.md)

<details><summary>31 other entries</summary>

- [copy-fills-unaligned-holes](copy-fills-unaligned-holes.md)
- [damage-loss-and-health](damage-loss-and-health.md)
- [extra-mirror-never-a-source](extra-mirror-never-a-source.md)
- [failed-overlay](failed-overlay.md)
- [failing-copy-blocks-writer](failing-copy-blocks-writer.md)
- [failing-target-slows-rebuild](failing-target-slows-rebuild.md)
- [live-writer-blocks-sole-mirror](live-writer-blocks-sole-mirror.md)
- [lost-file-blocks-locks](lost-file-blocks-locks.md)
- [move-drops-intact-mirror](move-drops-intact-mirror.md)
- [move-is-dropped-without-target](move-is-dropped-without-target.md)
- [old-disk-replaces-dead-mirror](old-disk-replaces-dead-mirror.md)
- [old-disk-wins-by-write-count](old-disk-wins-by-write-count.md)
- [open-file-without-blocker](open-file-without-blocker.md)
- [overwritten-damage-blocks-repair](overwritten-damage-blocks-repair.md)
- [partial-mirror-hides-synced-size](partial-mirror-hides-synced-size.md)
- [read-around-damage](read-around-damage.md)
- [read-places-too-few-mirrors](read-places-too-few-mirrors.md)
- [repair-space-reservation](repair-space-reservation.md)
- [restart-leaves-files-at-risk](restart-leaves-files-at-risk.md)
- [restart-postpones-rebuild](restart-postpones-rebuild.md)
- [restarted-partial-mirror-blocks-damaged-file](restarted-partial-mirror-blocks-damaged-file.md)
- [salvage-omits-copied-blocks](salvage-omits-copied-blocks.md)
- [shared-failure-domain](shared-failure-domain.md)
- [stalled-repair-ignores-damage](stalled-repair-ignores-damage.md)
- [timed-out-copies-block-writers](timed-out-copies-block-writers.md)
- [touch-rebuilds-file-in-maintenance](touch-rebuilds-file-in-maintenance.md)
- [unreachable-source](unreachable-source.md)
- [unsynced-recovery-state](unsynced-recovery-state.md)
- [waits-for-a-second-copy](waits-for-a-second-copy.md)
- [write-count-ranking](write-count-ranking.md)
- [write-to-lost-block](write-to-lost-block.md)

</details>

## Fencing, revoked writers and undo

- [Undo by log position](undo-by-position.md)
- [Fencing and filehandles](fencing-and-handles.md)
- [Writes of a revoked writer on an unfenced mirror](revoked-writes.md)

<details><summary>6 other entries</summary>

- [damaged-baseline-quarantines-intact-mirror](damaged-baseline-quarantines-intact-mirror.md)
- [reads-and-clocks](reads-and-clocks.md)
- [revoked-overwrite-loses-saved-data](revoked-overwrite-loses-saved-data.md)
- [revoked-write-is-read](revoked-write-is-read.md)
- [undo-log-drops-needed-entries](undo-log-drops-needed-entries.md)
- [unsaved-overwrite-is-undone](unsaved-overwrite-is-undone.md)

</details>

## Witnesses and old disks

- [One set of witnesses](witness-quorums.md)
- [Two failure domains and an absent member](absent-member.md)
- [An old host outvotes the current member](divergent-members.md)
- [The MDS records every Linux flush](flush-records.md)
- [Two members of three, with data servers as witnesses](member-witnesses.md)
- [Detecting a short rollback of a single MDS member](metadata-rollback.md)
- [Serving a restarted mirror alone](rollback-witness.md)

<details><summary>22 other entries</summary>

- [abandoned-disk-history](abandoned-disk-history.md)
- [change-without-log-witness](change-without-log-witness.md)
- [changed-domain-confirms-old-metadata](changed-domain-confirms-old-metadata.md)
- [damaged-witness-record](damaged-witness-record.md)
- [dead-sibling-confirms-old-metadata](dead-sibling-confirms-old-metadata.md)
- [dead-witness-ends-server-pairs](dead-witness-ends-server-pairs.md)
- [early-end-of-maintenance-blocks-start](early-end-of-maintenance-blocks-start.md)
- [lagging-peer-blocks-two-members](lagging-peer-blocks-two-members.md)
- [late-witness-confirms-nothing](late-witness-confirms-nothing.md)
- [live-snapshot-serves-stale-data](live-snapshot-serves-stale-data.md)
- [log-witness-blocks-reads](log-witness-blocks-reads.md)
- [maintenance-keeps-log-witness](maintenance-keeps-log-witness.md)
- [new-run-lacks-sequence-witnesses](new-run-lacks-sequence-witnesses.md)
- [old-host-confirms-its-own-disk](old-host-confirms-its-own-disk.md)
- [replaced-disk-blocks-changes-in-three-domains](replaced-disk-blocks-changes-in-three-domains.md)
- [returned-sibling-cannot-rejoin-witnesses](returned-sibling-cannot-rejoin-witnesses.md)
- [sequence-witnesses](sequence-witnesses.md)
- [stale-server-confirms-metadata](stale-server-confirms-metadata.md)
- [unconfirmed-intact-disks](unconfirmed-intact-disks.md)
- [unconfirmed-mds-reports-ready](unconfirmed-mds-reports-ready.md)
- [undetected-metadata-rollbacks](undetected-metadata-rollbacks.md)
- [witness-ahead-after-rollback](witness-ahead-after-rollback.md)

</details>

## Metadata log, members and failover

- [Member disks that fill](full-member-disks.md)
- [The metadata log](metadata-log.md)
- [Changing the members of a running cluster](membership.md)
- [A slow leader hands over](slow-leader.md)
- [The MDS's cost and latency for a saved write](metadata-commit-path.md)
- [The stall of a failover at the lab's load](failover-stall.md)

<details><summary>11 other entries</summary>

- [commit-stall](commit-stall.md)
- [failed-member-blocks-election](failed-member-blocks-election.md)
- [gateway-is-ready-without-leader](gateway-is-ready-without-leader.md)
- [isolated-leader-keeps-leading](isolated-leader-keeps-leading.md)
- [leader-read-error-fails-calls](leader-read-error-fails-calls.md)
- [leader-shutdown-hangs-without-member](leader-shutdown-hangs-without-member.md)
- [leader-with-partial-network-keeps-leading](leader-with-partial-network-keeps-leading.md)
- [mds-crash-during-upgrade](mds-crash-during-upgrade.md)
- [metadata-speed](metadata-speed.md)
- [read-only-replies](read-only-replies.md)
- [slow-follower-deposes-leader](slow-follower-deposes-leader.md)

</details>

## Restart, grace and sessions

- [Per-client grace](per-client-grace.md)
- [Exactly-once namespace changes across a restart](exactly-once-across-restart.md)
- [Restart speed](restart-speed.md)

<details><summary>18 other entries</summary>

- [abandoned-change-runs-late](abandoned-change-runs-late.md)
- [expired-lease-fails-read-only-file](expired-lease-fails-read-only-file.md)
- [expired-lease-loses-deleted-file](expired-lease-loses-deleted-file.md)
- [kept-file-fills-cluster-in-grace](kept-file-fills-cluster-in-grace.md)
- [layout-seqid-does-not-wrap](layout-seqid-does-not-wrap.md)
- [lost-session-report](lost-session-report.md)
- [missed-grace-keeps-replaced-name](missed-grace-keeps-replaced-name.md)
- [reclaim-permission](reclaim-permission.md)
- [removed-file-fills-cluster-in-grace](removed-file-fills-cluster-in-grace.md)
- [reopen-blocks-session](reopen-blocks-session.md)
- [repeated-create-misses-moved-directory](repeated-create-misses-moved-directory.md)
- [repeated-create-truncates](repeated-create-truncates.md)
- [replayed-create-blocks-readers](replayed-create-blocks-readers.md)
- [restart-deletes-kept-file](restart-deletes-kept-file.md)
- [second-restart-repairs-clean-file](second-restart-repairs-clean-file.md)
- [timed-out-mirrors-delete-kept-file](timed-out-mirrors-delete-kept-file.md)
- [two-restarts-give-data-lost](two-restarts-give-data-lost.md)
- [waiting-requests-fill-slots](waiting-requests-fill-slots.md)

</details>

## Data server store

- [Data server storage engine](object-store.md)
- [Cleaning and defragmenting the store](store-cleaning.md)
- [Shared blocks and file clones](shared-blocks.md)
- [A hybrid store for hard disks](hybrid-store.md)
- [Rebuilding a data server's index](index-rebuild.md)
- [A full store and a full disk](full-disk.md)
- [Latency and capacity of the nightly run on one machine](sync-interval.md)

<details><summary>14 other entries</summary>

- [concurrent-overwrites-give-enospc](concurrent-overwrites-give-enospc.md)
- [dead-writer-pins-deleted-space](dead-writer-pins-deleted-space.md)
- [early-enospc-after-deletion](early-enospc-after-deletion.md)
- [growing-file-outruns-scrub](growing-file-outruns-scrub.md)
- [index-size-during-compaction](index-size-during-compaction.md)
- [medium-error-never-repaired](medium-error-never-repaired.md)
- [one-sector-stops-store](one-sector-stops-store.md)
- [open-file-ignores-freed-space](open-file-ignores-freed-space.md)
- [rebuild-trusts-filter-blocks](rebuild-trusts-filter-blocks.md)
- [scrub-never-wraps](scrub-never-wraps.md)
- [stale-refusal-gives-enospc](stale-refusal-gives-enospc.md)
- [stalled-deletion-gives-enospc](stalled-deletion-gives-enospc.md)
- [transient-read-error-destroys-blocks](transient-read-error-destroys-blocks.md)
- [unmounted-disk-is-recreated](unmounted-disk-is-recreated.md)

</details>

## Server health, placement and maintenance

- [Data servers with a slow or blocked link](gray-data-servers.md)
- [Spellings of a failure domain](failure-domain-spellings.md)
- [Deciding whether a host can stop](stop-check.md)
- [Busy disks, slow disks and the memory of a data server](overload.md)
- [Fair sharing](fair-sharing.md)

<details><summary>21 other entries</summary>

- [drain-ignores-returning-server](drain-ignores-returning-server.md)
- [duplicate-name-hides-online-server](duplicate-name-hides-online-server.md)
- [full-server-blocks-its-domain](full-server-blocks-its-domain.md)
- [hung-majority-of-disks](hung-majority-of-disks.md)
- [load-taken-for-failure](load-taken-for-failure.md)
- [lost-control-connection](lost-control-connection.md)
- [outage-taken-for-full-cluster](outage-taken-for-full-cluster.md)
- [readers-hide-slow-disk](readers-hide-slow-disk.md)
- [rebalance-runs-with-files-at-risk](rebalance-runs-with-files-at-risk.md)
- [rebalance-skips-sparse-files](rebalance-skips-sparse-files.md)
- [rebalance-uses-loads-from-before-wait](rebalance-uses-loads-from-before-wait.md)
- [reboot-cancels-drain](reboot-cancels-drain.md)
- [reboot-cancels-drain-of-stopped-disk](reboot-cancels-drain-of-stopped-disk.md)
- [refused-removal-drains-disk](refused-removal-drains-disk.md)
- [removed-lost-file-blocks-remove-server](removed-lost-file-blocks-remove-server.md)
- [removed-server-returns-active](removed-server-returns-active.md)
- [reordered-disks-hide-online-disk](reordered-disks-hide-online-disk.md)
- [set-mirrors-skips-renamed-files](set-mirrors-skips-renamed-files.md)
- [stop-approved-despite-follower-partition](stop-approved-despite-follower-partition.md)
- [stop-approved-despite-known-damage](stop-approved-despite-known-damage.md)
- [upgrade-waits-for-drained-servers](upgrade-waits-for-drained-servers.md)

</details>

## Linux NFS client

- [Relayed Linux hosts](relayed-linux-hosts.md)
- [An overtaken relayed WRITE](overtaken-relayed-write.md)
- [What the declaration `linux-sync` lets the MDS assume](linux-sync-hosts.md)
- [Linux refreshes its size before a lock](linux-size-refresh.md)
- [Appends under a separate lock file](lock-file-appends.md)
- [The write-back of a killed Linux write](killed-linux-writes.md)
- [Client profiles](client-profiles.md)
- [Making the stock Linux client work](linux-client.md)
- [Making close mean saved on Linux](linux-close.md)
- [Every handover from a Linux writer took 80 s](linux-indirect-layouts.md)
- [What stays open on the Linux client](linux-kernel-limits.md)

<details><summary>76 other entries</summary>

- [append-through-proc-gives-estale](append-through-proc-gives-estale.md)
- [attribute-barrier-loses-locked-append](attribute-barrier-loses-locked-append.md)
- [backchannel-search-outlasts-grace](backchannel-search-outlasts-grace.md)
- [bind-mounted-file-gives-estale](bind-mounted-file-gives-estale.md)
- [competing-flushes-block-reader](competing-flushes-block-reader.md)
- [damage-retry-makes-direct-write-return-zero](damage-retry-makes-direct-write-return-zero.md)
- [expired-lease-fails-linux-opens](expired-lease-fails-linux-opens.md)
- [final-attempt-exemptions-lose-data](final-attempt-exemptions-lose-data.md)
- [follower-of-indirect-copy-gets-zeros](follower-of-indirect-copy-gets-zeros.md)
- [follower-of-large-copy-gets-zeros](follower-of-large-copy-gets-zeros.md)
- [former-name-write-in-exemption](former-name-write-in-exemption.md)
- [header-write-loses-locked-append](header-write-loses-locked-append.md)
- [header-write-reveals-hidden-tail](header-write-reveals-hidden-tail.md)
- [held-reply-blocks-linux-after-restart](held-reply-blocks-linux-after-restart.md)
- [indirect-flush-floods-mds](indirect-flush-floods-mds.md)
- [indirect-flush-of-truncated-file-hangs](indirect-flush-of-truncated-file-hangs.md)
- [indirect-layout-names-unreachable-mirror](indirect-layout-names-unreachable-mirror.md)
- [indirect-read-beyond-truncate](indirect-read-beyond-truncate.md)
- [indirect-write-fails-at-restart](indirect-write-fails-at-restart.md)
- [indirect-write-runs-twice](indirect-write-runs-twice.md)
- [killed-linux-rename-deletes-target](killed-linux-rename-deletes-target.md)
- [link-in-removed-directory-truncates-file](link-in-removed-directory-truncates-file.md)
- [linux-change-runs-twice](linux-change-runs-twice.md)
- [linux-chmod-before-commit](linux-chmod-before-commit.md)
- [linux-concurrent-append-holes](linux-concurrent-append-holes.md)
- [linux-concurrent-grants](linux-concurrent-grants.md)
- [linux-create-runs-twice](linux-create-runs-twice.md)
- [linux-damaged-read](linux-damaged-read.md)
- [linux-delayed-mirror](linux-delayed-mirror.md)
- [linux-equal-verifiers](linux-equal-verifiers.md)
- [linux-exit-beside-marked-host](linux-exit-beside-marked-host.md)
- [linux-exit-skips-flush](linux-exit-skips-flush.md)
- [linux-failed-rename](linux-failed-rename.md)
- [linux-fallback-hang](linux-fallback-hang.md)
- [linux-false-dirty-mark](linux-false-dirty-mark.md)
- [linux-late-duplicate-write](linux-late-duplicate-write.md)
- [linux-listing-size](linux-listing-size.md)
- [linux-lost-append](linux-lost-append.md)
- [linux-mark-blocks-directory](linux-mark-blocks-directory.md)
- [linux-mark-outlasted](linux-mark-outlasted.md)
- [linux-mtime-of-close](linux-mtime-of-close.md)
- [linux-open-of-removed-file](linux-open-of-removed-file.md)
- [linux-opens-lost-name](linux-opens-lost-name.md)
- [linux-optional-attributes](linux-optional-attributes.md)
- [linux-page-cache](linux-page-cache.md)
- [linux-read-layout-marks-writer](linux-read-layout-marks-writer.md)
- [linux-reads-discarded-tail](linux-reads-discarded-tail.md)
- [linux-rename-lets-create-replace-target](linux-rename-lets-create-replace-target.md)
- [linux-saved-write-keeps-attributes](linux-saved-write-keeps-attributes.md)
- [linux-shared-layout-of-root](linux-shared-layout-of-root.md)
- [linux-size-in-mid-flush](linux-size-in-mid-flush.md)
- [linux-sync-option](linux-sync-option.md)
- [linux-two-marked-hosts](linux-two-marked-hosts.md)
- [linux-unmarked-recall](linux-unmarked-recall.md)
- [linux-unreachable-mirror](linux-unreachable-mirror.md)
- [linux-write-order](linux-write-order.md)
- [listing-keeps-old-size-on-linux](listing-keeps-old-size-on-linux.md)
- [locked-truncate-does-nothing](locked-truncate-does-nothing.md)
- [mapped-store-undoes-locked-write](mapped-store-undoes-locked-write.md)
- [nconnect-delays-reclaim](nconnect-delays-reclaim.md)
- [opens-below-renamed-directory-give-estale](opens-below-renamed-directory-give-estale.md)
- [partial-attributes-lose-locked-append](partial-attributes-lose-locked-append.md)
- [partial-write-back-ends-mark](partial-write-back-ends-mark.md)
- [recall-of-first-flush-hangs](recall-of-first-flush-hangs.md)
- [refusals-exceed-linux-open-attempts](refusals-exceed-linux-open-attempts.md)
- [rename-fails-state-recovery](rename-fails-state-recovery.md)
- [rename-hides-size-from-locked-reader](rename-hides-size-from-locked-reader.md)
- [replaced-link-loses-locked-append](replaced-link-loses-locked-append.md)
- [restart-beside-paused-server-hangs-linux-write](restart-beside-paused-server-hangs-linux-write.md)
- [restart-in-downgrade-loses-linux-lock](restart-in-downgrade-loses-linux-lock.md)
- [restart-lets-locked-append-overwrite](restart-lets-locked-append-overwrite.md)
- [return-overtakes-linux-layoutget](return-overtakes-linux-layoutget.md)
- [rewrite-keeps-lost-flush](rewrite-keeps-lost-flush.md)
- [timed-out-mirrors-hide-synced-size](timed-out-mirrors-hide-synced-size.md)
- [touch-makes-linux-close-move-mtime](touch-makes-linux-close-move-mtime.md)
- [truncating-open-escapes-name-history](truncating-open-escapes-name-history.md)

</details>

## Client write path

- [Late commits and explicit attributes](late-commit.md)
- [The Go client's write path](client-write-path.md)
- [Which unsaved writes a client may repeat](write-back.md)
- [A writer that cannot reach a mirror](write-relay.md)
- [A saved write without goroutine handoffs in the client](client-callbacks.md)

<details><summary>25 other entries</summary>

- [close-hides-failed-write-back](close-hides-failed-write-back.md)
- [concurrent-write-ignores-context](concurrent-write-ignores-context.md)
- [cutoff-after-layout-return-discards-overwrite](cutoff-after-layout-return-discards-overwrite.md)
- [error-report-discards-absent-writer](error-report-discards-absent-writer.md)
- [expired-lease-moves-mtime](expired-lease-moves-mtime.md)
- [killed-waiting-writer-keeps-mtime](killed-waiting-writer-keeps-mtime.md)
- [large-appends-exceed-unsaved-limit](large-appends-exceed-unsaved-limit.md)
- [long-refusal-gives-eio](long-refusal-gives-eio.md)
- [lost-commit-reply](lost-commit-reply.md)
- [mapped-store-resets-mtime](mapped-store-resets-mtime.md)
- [member-write-clears-set-gid](member-write-clears-set-gid.md)
- [missed-grace-discards-overwrite](missed-grace-discards-overwrite.md)
- [refused-commit-reservation](refused-commit-reservation.md)
- [repeated-commit-moves-mtime](repeated-commit-moves-mtime.md)
- [repeated-commit-undoes-attributes](repeated-commit-undoes-attributes.md)
- [retransmission-backoff-causes-repair](retransmission-backoff-causes-repair.md)
- [save-moves-ctime](save-moves-ctime.md)
- [second-cutoff-discards-overwrite](second-cutoff-discards-overwrite.md)
- [short-cutoff-discards-writes](short-cutoff-discards-writes.md)
- [slow-client-loses-writes](slow-client-loses-writes.md)
- [slow-host-blocks-writer](slow-host-blocks-writer.md)
- [superseded-commit-clears-set-id](superseded-commit-clears-set-id.md)
- [uncommitted-tails](uncommitted-tails.md)
- [unlock-hides-discarded-write](unlock-hides-discarded-write.md)
- [write-keeps-set-id](write-keeps-set-id.md)

</details>

## Locks

- [Locks that outlast their lease](expired-locks.md)
- [A queue for lock waiters](lock-queue.md)
- [Directory locks (open)](lock-limits.md)

<details><summary>14 other entries</summary>

- [abandoned-append-blocks-locks](abandoned-append-blocks-locks.md)
- [canceled-lock-releases-held-lock](canceled-lock-releases-held-lock.md)
- [chattr-waits-for-inode-lock](chattr-waits-for-inode-lock.md)
- [close-during-canceled-lock-keeps-lock](close-during-canceled-lock-keeps-lock.md)
- [closed-ofd-lock-is-inherited](closed-ofd-lock-is-inherited.md)
- [dead-holder-reorders-lock-waiters](dead-holder-reorders-lock-waiters.md)
- [killed-holder-keeps-lock](killed-holder-keeps-lock.md)
- [lock-timeout-waits-for-outage](lock-timeout-waits-for-outage.md)
- [lost-lock-holder-stores](lost-lock-holder-stores.md)
- [many-lock-waiters-stall](many-lock-waiters-stall.md)
- [nested-shared-locks-stall-behind-writer](nested-shared-locks-stall-behind-writer.md)
- [readers-starve-write-lock](readers-starve-write-lock.md)
- [refused-lock-downgrades-held-lock](refused-lock-downgrades-held-lock.md)
- [restart-after-close-loses-next-lock](restart-after-close-loses-next-lock.md)

</details>

## Names, attributes and permissions

- [POSIX ACLs](posix-acls.md)
- [The audit log](audit-log.md)
- [Host certificates and TLS](host-certificates.md)
- [Export rules: storage, live changes and subtrees](export-rules.md)
- [Caller flags: hidden groups and access times](caller-flags.md)
- [Namespace layout and locking](namespace.md)
- [Export rules, forwarding and limits before authentication](access-control.md)
- [Clock steps, atime, groups, and access that outlived its revocation](posix-and-access-fixes.md)
- [fallocate, holes, RENAME_NOREPLACE and user namespaces](sparse-files-and-capabilities.md)

<details><summary>21 other entries</summary>

- [concurrent-directory-moves-give-estale](concurrent-directory-moves-give-estale.md)
- [concurrent-removeall-gives-estale](concurrent-removeall-gives-estale.md)
- [delayed-rmdir-hides-live-directory](delayed-rmdir-hides-live-directory.md)
- [file-replaced-by-its-own-link](file-replaced-by-its-own-link.md)
- [interrupted-open](interrupted-open.md)
- [link-of-open-file-gives-enoent](link-of-open-file-gives-enoent.md)
- [listing-hides-closed-write](listing-hides-closed-write.md)
- [listing-ignores-opener](listing-ignores-opener.md)
- [mkdir-of-renamed-name-gives-estale](mkdir-of-renamed-name-gives-estale.md)
- [moved-directory-gives-estale](moved-directory-gives-estale.md)
- [open-directory-loses-rights](open-directory-loses-rights.md)
- [parent-path-stale-after-move](parent-path-stale-after-move.md)
- [remove-all-fails-for-missing-name](remove-all-fails-for-missing-name.md)
- [removed-fifo-gives-estale](removed-fifo-gives-estale.md)
- [removed-name-gives-estale](removed-name-gives-estale.md)
- [rename-beside-stat-succeeds-twice](rename-beside-stat-succeeds-twice.md)
- [rename-succeeds-on-two-hosts](rename-succeeds-on-two-hosts.md)
- [renamed-name-gives-estale-in-pid-namespace](renamed-name-gives-estale-in-pid-namespace.md)
- [replaced-name-gives-estale](replaced-name-gives-estale.md)
- [rmdir-removes-file](rmdir-removes-file.md)
- [upgrade-denies-user-with-many-groups](upgrade-denies-user-with-many-groups.md)

</details>

## Client cache and FUSE

- [Pushing changes to the kernels of other mounts](pushed-file-versions.md)
- [A guard for silent mounts, and waits without guesses](cache-guard.md)
- [Pushes through an MDS restart, and idle files after a fault](pushes-through-restarts.md)
- [Wait cycles of pushes and truncates](push-wait-cycles.md)
- [Caching `O_RDWR`, and depending less on tracing](cached-read-write-opens.md)
- [`ETXTBSY` across hosts](running-programs.md)
- [The exact client cache](client-cache.md)
- [Letting the kernel cache names exactly](kernel-cache.md)
- [What the FUSE mount lets the kernel cache](fuse-caching.md)
- [Wrong results of the FUSE mount](fuse-correctness.md)
- [Speed of the FUSE mount](fuse-speed.md)

<details><summary>39 other entries</summary>

- [appender-mapping-gives-enodev](appender-mapping-gives-enodev.md)
- [async-append-reordered](async-append-reordered.md)
- [cached-write-after-truncate-stalls](cached-write-after-truncate-stalls.md)
- [chmod-lowers-kernel-size](chmod-lowers-kernel-size.md)
- [creator-append-overwrites-saved-append](creator-append-overwrites-saved-append.md)
- [direct-read-into-mapping-is-lost](direct-read-into-mapping-is-lost.md)
- [extra-completion-misplaces-read](extra-completion-misplaces-read.md)
- [fallocate-beside-truncate-leaves-zeros](fallocate-beside-truncate-leaves-zeros.md)
- [follower-reads-cached-append](follower-reads-cached-append.md)
- [former-reader-stalls-calls](former-reader-stalls-calls.md)
- [inferred-kernel-size-and-pages](inferred-kernel-size-and-pages.md)
- [kernel-timeouts-outlast-lease](kernel-timeouts-outlast-lease.md)
- [late-reply-zeroes-appended-bytes](late-reply-zeroes-appended-bytes.md)
- [lease-stops-in-suspension](lease-stops-in-suspension.md)
- [open-after-truncate-reads-zeros](open-after-truncate-reads-zeros.md)
- [read-after-chmod-stalls-in-pid-namespace](read-after-chmod-stalls-in-pid-namespace.md)
- [read-beside-rewrite-gives-zeros](read-beside-rewrite-gives-zeros.md)
- [read-beside-truncate-gives-zeros](read-beside-truncate-gives-zeros.md)
- [read-beyond-truncate-gives-zeros](read-beyond-truncate-gives-zeros.md)
- [reader-misses-unlocked-overwrite](reader-misses-unlocked-overwrite.md)
- [readers-get-pages-zeroed-by-truncate](readers-get-pages-zeroed-by-truncate.md)
- [registered-append-overwrites](registered-append-overwrites.md)
- [registered-write-misplaces-append](registered-write-misplaces-append.md)
- [rename-beside-mapping-deadlocks-mount](rename-beside-mapping-deadlocks-mount.md)
- [running-program-is-overwritten](running-program-is-overwritten.md)
- [second-unlock-skips-mapped-stores](second-unlock-skips-mapped-stores.md)
- [seek-after-chmod-stalls](seek-after-chmod-stalls.md)
- [seek-after-truncating-open-stalls](seek-after-truncating-open-stalls.md)
- [seek-beside-cached-appender-stalls](seek-beside-cached-appender-stalls.md)
- [sendfile-beside-read-writer-gives-zeros](sendfile-beside-read-writer-gives-zeros.md)
- [sendfile-stops-at-old-size](sendfile-stops-at-old-size.md)
- [shared-unlock-loses-direct-read](shared-unlock-loses-direct-read.md)
- [shared-unlock-skips-mapped-stores](shared-unlock-skips-mapped-stores.md)
- [slow-cached-write-fails-readers](slow-cached-write-fails-readers.md)
- [slow-fallocate-fails-readers](slow-fallocate-fails-readers.md)
- [sync-and-munmap-return-before-save](sync-and-munmap-return-before-save.md)
- [truncates-on-two-hosts-block-reader](truncates-on-two-hosts-block-reader.md)
- [truncates-on-two-hosts-give-sigbus](truncates-on-two-hosts-give-sigbus.md)
- [vector-append-is-torn](vector-append-is-torn.md)

</details>

## Mount lifecycle

- [Starting before a dependency exists](late-dependencies.md)

<details><summary>12 other entries</summary>

- [automount-deadlocks-mount-helper](automount-deadlocks-mount-helper.md)
- [concurrent-helpers-stack-mounts](concurrent-helpers-stack-mounts.md)
- [exit-in-outage-is-unkillable](exit-in-outage-is-unkillable.md)
- [fatal-signal-does-not-end-wait](fatal-signal-does-not-end-wait.md)
- [logger-exit-kills-mount](logger-exit-kills-mount.md)
- [mount-outlives-unmount](mount-outlives-unmount.md)
- [new-mount-accepts-older-mds](new-mount-accepts-older-mds.md)
- [open-unkillable-behind-read](open-unkillable-behind-read.md)
- [sigterm-drops-mapped-stores](sigterm-drops-mapped-stores.md)
- [sigterm-unmounts-successor](sigterm-unmounts-successor.md)
- [trailing-slash-keeps-dead-mount](trailing-slash-keeps-dead-mount.md)
- [write-back-makes-changes-unkillable](write-back-makes-changes-unkillable.md)

</details>

## Quotas and usage

- [Directory quotas](directory-quotas.md)
- [du and find on the MDS](du-and-find.md)
- [Load by client and user, and a truthful health](usage-accounting.md)

<details><summary>19 other entries</summary>

- [close-at-quota-blocks-file](close-at-quota-blocks-file.md)
- [concurrent-linux-writers-exceed-quota](concurrent-linux-writers-exceed-quota.md)
- [cutoff-loses-quota-reservation](cutoff-loses-quota-reservation.md)
- [eight-flushes-exceed-quota](eight-flushes-exceed-quota.md)
- [extension-waits-for-own-reservation](extension-waits-for-own-reservation.md)
- [follower-in-quota-gets-zeros](follower-in-quota-gets-zeros.md)
- [linux-direct-write-at-quota](linux-direct-write-at-quota.md)
- [linux-writer-exceeds-quota](linux-writer-exceeds-quota.md)
- [move-into-quota-blocks-source-directory](move-into-quota-blocks-source-directory.md)
- [move-into-quota-discards-writes](move-into-quota-discards-writes.md)
- [new-writer-exceeds-lowered-quota](new-writer-exceeds-lowered-quota.md)
- [new-writers-exceed-lowered-quota](new-writers-exceed-lowered-quota.md)
- [paused-successor-exceeds-lowered-quota](paused-successor-exceeds-lowered-quota.md)
- [quota-and-manifest-failures](quota-and-manifest-failures.md)
- [quota-usage-wraps](quota-usage-wraps.md)
- [removed-file-causes-edquot](removed-file-causes-edquot.md)
- [removed-file-fills-quota-in-grace](removed-file-fills-quota-in-grace.md)
- [revocation-loses-quota-reservation](revocation-loses-quota-reservation.md)
- [synced-writer-exceeds-quota-after-fault](synced-writer-exceeds-quota-after-fault.md)

</details>

## Trash

- [The trash](trash.md)

<details><summary>35 other entries</summary>

- [concurrent-trash-restores-separate-links](concurrent-trash-restores-separate-links.md)
- [killed-trash-restore-separates-links](killed-trash-restore-separates-links.md)
- [linked-trash-gives-enospc](linked-trash-gives-enospc.md)
- [partial-trash-restore-loses-mtime](partial-trash-restore-loses-mtime.md)
- [partial-trash-restore-returns-lock-directory](partial-trash-restore-returns-lock-directory.md)
- [partial-trash-restore-separates-links](partial-trash-restore-separates-links.md)
- [partial-trash-restore-splits-series](partial-trash-restore-splits-series.md)
- [purge-keeps-file-name](purge-keeps-file-name.md)
- [purged-directory-holds-back-file](purged-directory-holds-back-file.md)
- [repeated-trash-restore-undoes-older-series](repeated-trash-restore-undoes-older-series.md)
- [restore-empties-trash](restore-empties-trash.md)
- [restored-database-returns-linked-lock](restored-database-returns-linked-lock.md)
- [restored-link-keeps-former-quota](restored-link-keeps-former-quota.md)
- [resumed-trash-restore-loses-attributes](resumed-trash-restore-loses-attributes.md)
- [short-retention-separates-links](short-retention-separates-links.md)
- [stalled-deletion-repeats-trash-purge](stalled-deletion-repeats-trash-purge.md)
- [temporary-files-purge-trash](temporary-files-purge-trash.md)
- [trash-ancestor-expires-before-its-files](trash-ancestor-expires-before-its-files.md)
- [trash-churn-blocks-enospc](trash-churn-blocks-enospc.md)
- [trash-path-selects-other-file](trash-path-selects-other-file.md)
- [trash-purge-in-grace](trash-purge-in-grace.md)
- [trash-restore-accepts-older-mds](trash-restore-accepts-older-mds.md)
- [trash-restore-drops-retention](trash-restore-drops-retention.md)
- [trash-restore-exposes-file-of-renamed-parent](trash-restore-exposes-file-of-renamed-parent.md)
- [trash-restore-exposes-private-files](trash-restore-exposes-private-files.md)
- [trash-restore-returns-linked-lock](trash-restore-returns-linked-lock.md)
- [trash-restore-returns-older-version](trash-restore-returns-older-version.md)
- [trash-restore-returns-temporary-names](trash-restore-returns-temporary-names.md)
- [trash-restore-rolls-back-running-sqlite](trash-restore-rolls-back-running-sqlite.md)
- [trash-restore-to-missing-directories](trash-restore-to-missing-directories.md)
- [trash-restore-undoes-several-series](trash-restore-undoes-several-series.md)
- [trash-restores-working-files](trash-restores-working-files.md)
- [trash-separates-special-links](trash-separates-special-links.md)
- [twice-restored-directory-refuses-old-file](twice-restored-directory-refuses-old-file.md)
- [upgrade-blocks-trash-restore-of-link](upgrade-blocks-trash-restore-of-link.md)

</details>

## Snapshots

- [Snapshots of directory trees](snapshots.md)

## Backup and restore

- [Restoring the metadata](restore.md)

<details><summary>27 other entries</summary>

- [backup-replaces-link](backup-replaces-link.md)
- [damaged-orphans-cannot-be-extracted](damaged-orphans-cannot-be-extracted.md)
- [extraction-reads-holes](extraction-reads-holes.md)
- [interrupted-restore-cannot-be-repeated](interrupted-restore-cannot-be-repeated.md)
- [listed-unavailable-file-has-size-of-backup](listed-unavailable-file-has-size-of-backup.md)
- [open-reaches-file-removed-after-restore](open-reaches-file-removed-after-restore.md)
- [orphan-of-copied-archive-is-short](orphan-of-copied-archive-is-short.md)
- [outdated-mds-replaces-backup](outdated-mds-replaces-backup.md)
- [repeated-restore-prefers-old-disk](repeated-restore-prefers-old-disk.md)
- [restore-adopts-partial-mirror](restore-adopts-partial-mirror.md)
- [restore-chooses-wrong-content](restore-chooses-wrong-content.md)
- [restore-hides-overwrite](restore-hides-overwrite.md)
- [restore-hides-overwrite-of-moved-file](restore-hides-overwrite-of-moved-file.md)
- [restore-keeps-set-id](restore-keeps-set-id.md)
- [restore-loses-append-of-running-job](restore-loses-append-of-running-job.md)
- [restore-loses-shortened-file](restore-loses-shortened-file.md)
- [restore-loses-truncated-repaired-mirror](restore-loses-truncated-repaired-mirror.md)
- [restore-prefers-stale-to-repaired-mirrors](restore-prefers-stale-to-repaired-mirrors.md)
- [restore-splits-damaged-mirrors](restore-splits-damaged-mirrors.md)
- [restore-steps-cannot-remove-server](restore-steps-cannot-remove-server.md)
- [restore-truncates-unchanged-file](restore-truncates-unchanged-file.md)
- [restore-waits-for-replaced-disk](restore-waits-for-replaced-disk.md)
- [restored-deleted-file-reads-zeros](restored-deleted-file-reads-zeros.md)
- [second-restore-prefers-earlier-orphan](second-restore-prefers-earlier-orphan.md)
- [second-restore-rejects-repaired-mirror](second-restore-rejects-repaired-mirror.md)
- [unavailable-file-has-size-of-backup](unavailable-file-has-size-of-backup.md)
- [update-skips-unavailable-file](update-skips-unavailable-file.md)

</details>

## Transport, forwarders and gateways

- [The client's packages and private operations](private-operations.md)
- [RPC transport](rpc-transport.md)
- [XDR codec and NFS message types](wire-codec.md)
- [Requests that run to completion](run-to-completion.md)
- [Forwarders on the data servers, and the failover stall](forwarders.md)

<details><summary>5 other entries</summary>

- [connection-reset-crashes-data-server](connection-reset-crashes-data-server.md)
- [forwarders-bypass-firewall](forwarders-bypass-firewall.md)
- [gateway-restart-closes-socket](gateway-restart-closes-socket.md)
- [paused-gateway-delivers-change](paused-gateway-delivers-change.md)
- [silent-forwarder](silent-forwarder.md)

</details>

## Commands and monitoring

- [Who records the dashboard's history](dashboard-history.md)
- [Local clusters](local-cluster.md)
- [The cp command](copy-command.md)
- [Metrics and dashboard](monitoring.md)

<details><summary>36 other entries</summary>

- [commands-misread-first-release](commands-misread-first-release.md)
- [copy-follows-symlink-in-destination](copy-follows-symlink-in-destination.md)
- [copy-keeps-set-id](copy-keeps-set-id.md)
- [copy-of-symlink-contents](copy-of-symlink-contents.md)
- [copy-onto-hard-links-fails](copy-onto-hard-links-fails.md)
- [copy-onto-itself-through-mount](copy-onto-itself-through-mount.md)
- [empty-path-selects-root](empty-path-selects-root.md)
- [init-with-private-umask-prevents-start](init-with-private-umask-prevents-start.md)
- [json-omits-raw-path](json-omits-raw-path.md)
- [metrics-port-stops-disks](metrics-port-stops-disks.md)
- [move-overwrites-other-source](move-overwrites-other-source.md)
- [move-replaces-source-in-destination](move-replaces-source-in-destination.md)
- [one-member-fails-commands](one-member-fails-commands.md)
- [operator-path-selects-other-file](operator-path-selects-other-file.md)
- [rewritten-file-keeps-partial-marker](rewritten-file-keeps-partial-marker.md)
- [runbook-trial](runbook-trial.md)
- [sizes-are-misread](sizes-are-misread.md)
- [space-in-address-list](space-in-address-list.md)
- [squashed-copy-replaces-protected-file](squashed-copy-replaces-protected-file.md)
- [squashed-update-takes-linked-file](squashed-update-takes-linked-file.md)
- [stale-marker-makes-update-overwrite](stale-marker-makes-update-overwrite.md)
- [trailing-slash-overwrites-file](trailing-slash-overwrites-file.md)
- [update-changes-owner-through-former-link](update-changes-owner-through-former-link.md)
- [update-changes-snapshot-mode](update-changes-snapshot-mode.md)
- [update-deletes-linked-file](update-deletes-linked-file.md)
- [update-fails-for-xattr-of-read-only-file](update-fails-for-xattr-of-read-only-file.md)
- [update-fails-in-read-only-directory](update-fails-in-read-only-directory.md)
- [update-hangs-on-former-fifo](update-hangs-on-former-fifo.md)
- [update-ignores-new-acl](update-ignores-new-acl.md)
- [update-replaces-destination-link](update-replaces-destination-link.md)
- [update-replaces-link-to-linked-file](update-replaces-link-to-linked-file.md)
- [update-skips-partial-file](update-skips-partial-file.md)
- [verify-passes-lost-file](verify-passes-lost-file.md)
- [verify-reads-holes](verify-reads-holes.md)
- [verify-reports-deleted-file](verify-reports-deleted-file.md)
- [verify-reports-moved-mirror](verify-reports-moved-mirror.md)

</details>

## Speed and scale

- [The nightly benchmark](nightly-benchmark.md)
- [Speed of the nightly run on one machine](nightly-speed.md)
- [The full-size run on separate machines](scale-run.md)
- [The single witness set on separate machines](witness-set-on-separate-machines.md)
- [Small files](small-files.md)
- [Baseline](baseline.md)

<details><summary>3 other entries</summary>

- [cost-of-correctness-fixes](cost-of-correctness-fixes.md)
- [earlier-figures](earlier-figures.md)
- [speed-review](speed-review.md)

</details>

## Tests and reviews

- [The third release's losses and wrong answers](known-losses.md)
- [An independent fault check of the witnesses, the undo and the restore](fault-check-of-witnesses-and-undo.md)
- [Independent check of relayed and direct Linux hosts](linux-modes-check.md)
- [Independent check of pushes, cached `O_RDWR` and `ETXTBSY`](mount-check.md)
- [Scheduling the scripts](script-scheduling.md)
- [Deterministic simulation of recovery](simulation.md)
- [The checker's model](checker.md)
- [Testing the promises, and testing the tests](promise-tests.md)
- [Recorded requests, checked against the promises](promise-check.md)
- [Failure scenarios on real clusters](failure-scenarios.md)

<details><summary>21 other entries</summary>

- [checker-late-writes](checker-late-writes.md)
- [checker-with-linux-jobs](checker-with-linux-jobs.md)
- [conformance-runs](conformance-runs.md)
- [correctness-review](correctness-review.md)
- [design-review](design-review.md)
- [emulator-corrupts-guest-flags](emulator-corrupts-guest-flags.md)
- [emulator-crash-fails-script](emulator-crash-fails-script.md)
- [final-check](final-check.md)
- [fuse-final-runs](fuse-final-runs.md)
- [guest-panic-fails-fuse-script](guest-panic-fails-fuse-script.md)
- [late-changes-review](late-changes-review.md)
- [late-restart-gives-false-violations](late-restart-gives-false-violations.md)
- [library-contract-review](library-contract-review.md)
- [paused-writer-test-waits-for-wrong-fence](paused-writer-test-waits-for-wrong-fence.md)
- [simulated-flush-without-witnesses](simulated-flush-without-witnesses.md)
- [specification-review](specification-review.md)
- [starved-mutants-fail-differently](starved-mutants-fail-differently.md)
- [test-change-reviews](test-change-reviews.md)
- [test-load](test-load.md)
- [torn-appends-in-long-simulation](torn-appends-in-long-simulation.md)
- [write-back-simulation](write-back-simulation.md)

</details>
