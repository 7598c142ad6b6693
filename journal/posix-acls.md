# POSIX ACLs

**Problem.** A lab could not give two collaborators access to one project. `setfacl` failed with `EOPNOTSUPP`, a umask of 022
kept colleagues out of each new subdirectory, and every import of a tree with ACLs exited with 1.

The store keeps POSIX ACLs, because the kernel of a FUSE mount can enforce only those, and converts them for Linux NFS, which
offers only NFSv4 ACLs. Package `internal/protocol/acl` has the type, its evaluation and all encodings.

## Storage

Every commit rewrites the inode record, and 40 million files may inherit one ACL.

| Option | Bytes added to a record of 92 | Verdict |
|---|---|---|
| An xattr record for each file (not built) | 0, but a second record of over 60 | Each cold permission check needs a second read. |
| The xattr's bytes in the inode (computed) | 64 for 3 named entries, 280 for 30 | Too large |
| A shared table, with a hash in the inode (not built) | 16 | Needs reference counts, which all creates and the trash would contend for, or it leaks. |
| **Varints of ID differences in the inode** | 12 for 3 named entries, 28 for 10, 68 for 30, 1,020 for 507 | Chosen |

The measured IDs were 37 apart. With three collaborators, 40 million files need 480 MB before compression. A file without an ACL is
stored as before. A table would be smaller from about five named entries on, so reconsider it if labs name hundreds of users instead
of a group. In memory, equal ACLs share one `unique.Handle`, so a cached inode grows by 8 bytes.

The owner, mask and other entries are stored only in the mode. So no code that changes a mode has to know about ACLs.
A check takes 18 to 19 ns without an ACL, 63 to 82 ns with 8 entries, and 5.7 to 6.9 µs with 511 (`BenchmarkIsPermitted`, 3 runs on a loaded machine).

## Evaluation

The reference is ext4. Two rules differ from the obvious design, which extends `GetPermissions`:

- Rights of several groups do not add up within one check. `O_RDWR`, and the write and search that a create needs, must come from one entry.
  So the MDS asks for both at once. NFS `ACCESS` can report only each right by itself.
- Linux skips the ACL if the mask is empty. A FUSE kernel does so whatever the MDS decides, so the MDS does too.

A comparison through a mount cannot find a right that only the MDS grants, because the kernel refuses first.
`TestEvaluationMatchesLocalFileSystem` therefore compares the evaluator itself with `faccessat2`: 1,000 ACLs, 32 callers and 8 masks.

## NFSv4 conversion

| Option | Verdict |
|---|---|
| Accept everything, and narrow it | `A::5003:a` would succeed and grant nothing. A denial that POSIX lacks would be dropped. |
| Accept only exact equivalents | `nfs4_setfacl -a A::5003:R` on mode 664 would fail, because the user would also have the group's write access if it were a member. |
| **Give each principal what it has without any membership; refuse if a membership could deny it a part of that** | Chosen |

Random ACLs check the result against the algorithm of RFC 8881. They found one wrong guess: the first version let a group's denial
apply to the other entry too, and so refused its own output for a mode such as 604. The computed mask includes the rights of the others,
because an empty mask would disable a denial.

Two limits are the client's. Both were run on Linux 6.12's own server too, with the same result:

| Case | Result on both servers | Cause |
|---|---|---|
| A create with `vers=4.1` and umask 022, under a default ACL | The mask lacks write access; with 4.2 it has it. | `_nfs4_server_capabilities` drops the attribute of RFC 8275 below 4.2. |
| `cp -a` of coreutils 9.1 | Exits with 0. The copy has no ACL, and its group has the mask. | It copies only POSIX ACLs. |

## Requests for files without ACLs

ACLs travel with the attributes, which costs 4 bytes for each file. `mirrorfs cp -a` sets them in the SETATTR that sets the mode.

With `FUSE_POSIX_ACL`, the kernel discards an inode's cached ACL at each revalidation, and sends GETXATTR at the next permission check of a
user other than the owner. No reply can say that an inode has none. The mount answers from the attributes that it last gave the kernel, without a wait.
Dropping `default_permissions` would avoid these requests, but nothing would then check the open of a FIFO or a socket.

Requests for each file, at depth 3 below a root directory that root owns. `bench/request_counts.py`, Linux 7.3, without kernel timeouts, range of 3 alternating runs:

| Command | User | FUSE before | FUSE after | MDS before | MDS with ACLs only | MDS with the cache fix too |
|---|---|---|---|---|---|---|
| `stat` | Owner | 7.0 | 8.1 | 0.02-0.03 | 0.03-0.04 | 0.03-0.04 |
| | Other | 7.0 | 10.1 | 4.00 | 4.00 | 0.03-0.04 |
| Open | Owner | 11.0 | 12.0 | 1.14-1.15 | 1.16-1.18 | 1.11-1.16 |
| | Other | 11.0 | 15.0 | 5.23-5.28 | 5.24-5.28 | 1.12-1.20 |
| `ls -l` | Owner | 7.2 | 16.2 | 0.02-0.03 | 0.04 | 0.02-0.04 |
| | Other | 7.2 | 20.3 | 4.08 | 8.10 | 0.03-0.05 |
| Create | Owner | 12.0 | 13.0 | 1.27-1.36 | 1.31-1.36 | 1.33-1.40 |
| | Other | 12.0 | 16.0 | 6.45-6.46 | 6.46-6.51 | 1.35-1.45 |
| Untar | Owner | 11.1 | 11.1 | 3.54-3.71 | 3.78-3.94 | 3.69-3.90 |
| | Other | 11.1 | 12.2 | 4.58-4.89 | 4.76-4.97 | 3.69-3.96 |

- **The goal of no added cost is met for the MDS, and missed for FUSE.** `ls -l` doubles, because `ls` stopped asking for ACLs after the first `EOPNOTSUPP`, and now walks each path twice.
- The owner's untar looked dearer. Four more runs in the opposite order gave 3.75-3.78 before and 3.75-3.88 after.
- The count found an older fault. A FUSE lookup asks for a provisional size, and the cache ignored such a reply altogether. So a user
  who had not listed a directory itself sent every lookup to the MDS. The cache now keeps the entry and the right to search.
- On Linux NFS, a small file still needs 4 requests to write and 2 to read. `ls -l` of coreutils 9.1 sent no request for an ACL. That of 9.11 sent one GETACL for
  each of 48 files, and none when it was repeated.

## Trash

A restore into a directory that has taken the original's path must grant nothing new. An exact comparison of two ACLs over all group
memberships was not built. Equal ACLs pass. Otherwise the original counts with the mode that it grants to everyone in each class, and a
substitute's named entries may have only what everyone had. That can refuse a narrower ACL, and the error prints both.

## Checks

Thirty guards were removed one at a time. The tests missed only the limit of an NFSv4 ACL's length, whose test also exceeded the POSIX limit. It no longer does.
