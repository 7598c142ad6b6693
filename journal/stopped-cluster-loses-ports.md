# A stopped local cluster lost its ports

## Problem

CI failed in `mds/held-attribute-change-blocks-fuse-mount`, which had passed in six earlier runs. Its output ended with `ECONNABORTED` from a mount,
so the first guess was a crash of that mount. That was wrong: the script had already failed, and its cleanup had unmounted the file system.

With 36 copies in parallel, 13 of 328 runs failed, each with `start node ds0: another process listens`. The second guess was a killed server that
had not yet exited. That was wrong too, because `node start` waits on a pidfd, which is ready only after the last thread has closed its files.

Only a cluster's servers and open handles hold the marker sockets of its port blocks. The script kills all servers for a second, five times.
Meanwhile any new cluster could draw that block, one of about 420. Every test that stops all servers of a detached cluster had this risk.

## Options

| Option | Result |
|---|---|
| Mounts hold the markers too | Not built: it misses clusters without a mount, and `down` followed by `up`. |
| A process that only holds the markers | Not built: `down` must end it. |
| Treat sockets in `TIME_WAIT` as use | Not built: they last 60 s, and only the side that closes first has one. |
| A loopback address for each cluster | Not built: QEMU's user network reaches only 127.0.0.1. |
| **A symbolic link from each block to `cluster.json`, in the user's cache directory** | 1 of 502 runs failed, with the same message. |

A claim ends when the cluster's directory is removed. Claimed blocks are tried after the others, so forgotten clusters cannot exhaust the ports.
Programs without the fix ran beside that measurement and ignore claims, which probably explains the remaining failure. The upgrade scripts start such
a program, so they hold the markers of all claimed blocks meanwhile.
