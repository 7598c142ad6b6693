# An export rule with an IPv6 zone lost its options

**Found by.** The independent test of the outside contracts.

**Symptom.** `fe80::7%eth0(ro)` became a read-write rule, and `fe80::%eth0/64` a single address.

**Cause.** `netip.ParseAddr` takes all text after `%` as the zone, and `PrefixFrom` drops it.

**Fix.** A network with `%` is refused. Stored rules never had a zone, but a setting with one now stops the start with a message.

**Test.** `operator/export-rule-with-zone-loses-options`.
