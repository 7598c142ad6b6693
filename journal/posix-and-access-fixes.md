# Clock steps, atime, groups, and access that outlived its revocation

## Clock steps

Timestamps were strictly increasing without a bound, so one run with a clock 30 days ahead froze every mtime for 30 days.
No rule needs the order of timestamps: the change attribute is a counter. The order is now kept for steps of up to 1 s,
which covers the skew between members under NTP, and larger steps are followed. 1 s is also the resolution at which
rsync compares. The old test required the order across steps of an hour, which is the fault itself; it now uses 200 ms.

## atime

The MDS sees no reads, and a cached file is read without any layout. An OPEN for reading is the one event that always
precedes a read. A read layout, which expires within two hours, covers files that stay open.

`relatime` also updates an atime that is not after the mtime. That rule was rejected: it adds a durable write to the
first read of every output, and a purge by `find -atime` counts whole days. The update leaves the change attribute
alone, or 1,200 hosts would drop a cached reference file once a day.

## More than 16 groups

Resolving groups on the MDS alone is not enough: groups that a scheduler or `setpriv` assigns are in no database.
Options for our own clients were a private operation in each compound, or a private RPC flavor. The flavor changes only
the call header, and users with fewer than 16 groups never see it. Linux mounts need the MDS's database. `os/user`
reads only `/etc/group` in a static binary, hence `id -G`. When the database does not know the user, the MDS cannot tell
whether a 0604 file denies them, so it grants the intersection of the group's and the others' permissions.

## Revoked access

- **Export rules.** Expiring all read handles at every restart would be simpler, but it also expires the handles of
  objects that are not yet written, in the middle of the restart stall. The MDS stores a digest of the rules instead, and
  raises the data servers' watermark only when it differs.
- **Retired keys.** `VerifyConnection` has no access to the connection, so closing only those that presented the old
  secret would need a registry at each of five TLS call sites. The listeners end all older connections instead, once in a rotation.

## `mirrorfs cp`

A temporary name costs one more durable MDS operation for each file. The group bits of a file with an ACL are its mask;
entries that deny a named user or group were a second way to widen access, and a copy without `-a` had both.
