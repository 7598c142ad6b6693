# A layout's seqid did not wrap

**Found by.** The review against the specifications, by reading.

**Symptom.** None was seen. After 2^32 operations on one layout, its stateid would have become invalid.

**Cause.** Seqids were compared as plain integers, and could reach 0.

**Fix.** They skip 0, and are compared by their distance.

**Tests.** `TestLayoutSequenceWraps`.
