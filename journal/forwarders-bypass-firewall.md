# Data servers forwarded hosts that a firewall kept from the MDS

**Found by.** The project's own review of the forwarders.

**Symptom.** A host that an export rule admits, but a firewall on the MDS port keeps out, could reach the MDS through any
data server's NFS port.

**Cause.** The leader treated a forwarded connection like a direct one.

**Fix.** The leader accepts a host from a data server only if it has connected to a member or a gateway, or has a client
record. A client learns of forwarders only from a member, so that refuses no legitimate one. Followers now forward under
their own protocol name, which members of one release share.

**Cost.** A client whose record has expired reconnects to a member after a failover. One pass over the clients for each
forwarder's connection.

**Tests.** `TestAccessRulesHoldThroughADataServer`, which now connects its insecure host to a member first.
