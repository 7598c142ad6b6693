# Readers of an open file never tried the other mirror

**Found by** the independent test of the metadata server. The NFS address of an open file's source became unreachable, while its control address
worked. Another host's read was still blocked after 75 s.

**Cause.** Readers of an unverified file get only the source, and only a failed probe or damage changed it.

**Fix.** A client that cannot reach the source reads through the MDS. If the MDS cannot reach it either, the next complete mirror becomes the source.
During a repair that mirror must have the same content. A client's own report changes nothing, because one client with a bad route would move every other reader.

**Cost.** The change invalidates the file's read layouts and cached pages.

**Tests.** `mds/unreachable-source-blocks-readers` failed 1 of 1 runs at 573aadc. It passes 1 of 1, and the read takes 15 s.
`TestUnreachableSourceOfOpenFileIsReplaced` has the decision without processes.
