# A read-only rule failed the reads of an open file

**Found by** the independent test of the operator's tools. After its export rule had gained `ro`, each read of a FUSE host's `O_RDWR` descriptor gave `EROFS`.

**Cause.** The client opened the file again with both rights, and the refusal failed the whole descriptor.

**Fix.** It then asks for the right to read alone. Unsaved and later writes give `EROFS`, also if the rule changes back.

**Test.** `access/read-only-rule-fails-reads-of-open-file` failed before.
