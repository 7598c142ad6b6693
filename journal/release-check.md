# The check of the fourth release

This independent check ran the checker and the simulation with new seeds, opened the data of the three earlier releases, upgraded under load,
and installed the program. Every run is listed, and no seed was repeated to get a pass. The runs shared 32 cores with other tests, at load averages of up to 590.

## The checker and the simulation

Each checker run had 120 s of faults. The runs alternate between 1 and 3 members and 2 and 3 mirrors, except that Linux always had 3 and 2.

- **Go:** 200 clients and all faults. One run in ten each had hybrid stores, TLS, three failure domains or the default timeouts.
- **FUSE:** 30 clients and two mounts, with kills and pauses of single servers, under a lease of 4 s or 15 s.
- **Linux:** two guests and all faults. Odd seeds were relayed and even ones direct, and about half of each ran the jobs.

| Commit | Run | Seeds | Result |
|---|---|---|---|
| 0722ba02 | Go | 87001 to 87003, 87006, 87008, 87009 | 6 of 6 passed. |
| | FUSE | 87101 to 87104 | 4 of 4 passed. |
| | Linux | 87201 to 87203 | 3 of 3 passed. |
| | Simulation, 8,250 schedules | From 97000001 | No violation, also when one kind was repeated for its output. So few missed one required coverage counter. |
| | Simulation, 165,000 schedules | From 97100001 | **3 failed**, by an error of the model. |
| 32400054 | Go | 87011, 87014, 87015, 87017, 87018, 87020 | 6 of 6 passed. |
| | Linux | 87204, 87206 | **87206 failed.** |
| | Simulation, 60,000 schedules with clones | From 97100001 | All passed. |
| | Simulation, 1,006,500 schedules | From 97200001 | All passed. |
| 08078729 | Go | 88001 to 88008 | 8 of 8 passed. |
| | FUSE | 88101 to 88109 | 9 of 9 passed. |
| | Linux | 88201 to 88205 | 5 of 5 passed. |
| | Simulation, 244,000 schedules | From 98000001 | All passed. |
| c848194f | Go | 88013 to 88024 | 12 of 12 passed. |
| | FUSE | 88111 | Passed |
| | Linux | 88211 to 88215 | 5 of 5 passed. |
| | Simulation, 1,006,500 schedules | From 99000001 | **3 failed**, with `read data stays`. |

08078729 and c848194f have the same code, so 20 runs through Go, 10 through FUSE and 10 through Linux passed on it. Other runs at 08078729 were killed to free the
machine, and had reported no violation: seeds 88009 to 88012, 88110 and 88206 to 88210, the rest of that simulation, and one upgrade.

### Unsaved overwrites that a reader had seen

With `-workload 3`, seeds 99010007 and 99101320 fail, and so does 99048344 with `-lose-source`. In each, a reader saw an unsaved overwrite, and a later read
did not. Before that, a client died and a mirror was wiped or had a damaged block. The check reported no loss of saved data.
That resembles the [limit](../docs/known-issues.md#unsaved-writes-and-deleted-files) for an overwrite that has reached only one mirror, but the model does not accept these cases.
In 99101320, the block that changed is not the damaged one. **Whether the model or the product is wrong is not established.**

### A clone after a truncate that is not yet durable

Seeds 97100846, 97101062 and 97103874 reported that a clone had zeros in place of a saved block. In each, the source was truncated to 0 and extended
a few milliseconds before the clone. The check took the size from the MDS's memory, but the truncates from its durable log.

The product is right: the clone's record follows the truncate in the same log, so no crash keeps the clone without it. The check now takes both from memory,
and an independent review found it as strict. A mutant that clones from every mirror fails 82 of 1,000 schedules, before and after the change.
Three other mutants of `PlanClone` pass those 1,000 schedules, before and after: without the wait for undecided writes, without that for a
pending truncate, and with unfenced mirrors as sources.

### Waits for marked files add up

In seed 87206, with direct hosts, a series of calls in `lock` exceeded the limit of 3 minutes. The guest's trace has two successive waits of 80 s for that file.
The first followed an MDS restart. The second followed the host's recovery of two files that it had open with `O_RDWR`, when the faults had ended.
That matches the [known waits](../docs/known-issues.md#false-errors-waits-and-needless-repairs) of `linux-sync` hosts after a size refresh.
It was not reproduced, and is not fixed. No wrong byte was read before the run stopped.

## Data of earlier releases

The fixtures v1, v3 and v7 are identical to the files in 035220a, 573aadc and ca1c134a.

In addition, a build of each release wrote about 900 names and 80 MiB through a mount, under a quota, and took a backup. All its servers were then killed.
The new program opened those disks, and restored the backup onto a copy. Both times, every file had its content, inode number, mode, owner, link count,
mtime and extended attributes, and `verify` passed. The old program then refused the upgraded disks, and they still opened.

**The fixture v8 was outdated.** It had store version 31 instead of 32, and none of the later features. It was written again, and
`testdata/features/v8.tar.gz` adds hybrid stores, a snapshot, a clone, ACLs, an audit log, an export rule and certificates.
No fixture has a snapshot schedule, a dedicated witness or a changed membership.

## Upgrade and installation

The upgrade from ca1c134a followed [the documented steps](../docs/deployment.md#upgrade) on a local cluster with four data servers and the default timeouts.
Meanwhile the old program ran the checker through Go and a mount, and the nightly load. A process on a second old mount appended, synced and renamed, and
in some runs so did one on a Linux mount with `sync`. There was no gateway, and the Linux host got no `linux-sync`.

The package was built in a clone and extracted, and `go install ...@latest` fetched a local bare repository. As an unprivileged user, each program then ran
`bench nightly` outside the checkout, and a third ran the README's `mirrorfs` commands with another directory. The package's scripts and systemd did not run.

| Check | At 0722ba02 or 32400054 | At 08078729 or c848194f |
|---|---|---|
| All fixtures | Passed | Passed |
| New disks and backups of the three releases | 4 of 4 passed. | 3 of 3 passed. |
| Upgrade under load | 4 of 4 passed, two of them with Linux. | 2 of 2 passed, one with Linux. |
| The Go examples of ca1c134a, in another module | They build, and the three runnable ones pass. | The same |
| Package, git URL and README | Passed | Passed |

One run of the disks and one of the installation stopped at a mistyped command in the check's own script, and were repeated.
