# `ls -l` showed the backup's size for an unavailable file

This was a known issue, found by a test of the metadata restore. A listing waits for no data server, so an entry can have provisional attributes.

`mirrorfs ls -l` and `ls --json` now repeat the lookup for such an entry, as `cp -u` does. After 5 s without an answer they mark it, and all later provisional entries, as unknown.
`TestUnavailableFileIsRepairedWhenSkippedServerReturns` asserted the old size, and now asserts the mark.

A first version waited without a limit. One dead Linux writer's file with offline mirrors then blocked `ls -l` of its directory, as `linux/timed-out-mirrors-block-removal` showed.

The cost is those 5 s for each command.
