# `ls -l` showed the backup's size for an unavailable file

This was a known issue, found by a test of the metadata restore. A listing waits for no data server, so an entry can have provisional attributes.

`mirrorfs ls -l` and `ls --json` now repeat the lookup for such an entry, as `cp -u` does. `TestUnavailableFileIsRepairedWhenSkippedServerReturns` asserted the old size, and now asserts the new one.

The cost is that these two wait as `stat` does, while the file's servers are down. A plain `ls` does not.
