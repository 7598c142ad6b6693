# One lost control connection blocked files

**Found by** the independent test of the metadata server. The network dropped the packets of the connection that carries fences, and kept that of the
probes. A truncated file was unreadable after 60 s, while `status` said Healthy.

**Cause.** Only the probes had a timeout, and they use their own connection.

**Fix.** The disk poll, which shares the connection with the fences, closes it after two polls without a reply in 4 s each. The monitor then dials again,
which is no evidence against any file. `TCP_USER_TIMEOUT` was not used, because a proxy that acknowledges the bytes defeats it.

Every other control call now closes its connection after 10 minutes.

**Cost.** A server that answers probes but no poll for 9 s loses its running copies, which are repeated.

**Test.** `mds/lost-control-connection-blocks-files` failed 1 of 1 runs at 573aadc. It passes 1 of 1, and the read takes 10 s.
