# Root squash destroyed ordinary users' open files

- **Found by** the independent test of rights and exports.
- **Symptom:** after `export add` had taken any right from a host, its unlinked open files gave `ESTALE`. A Linux user's unsaved writes to a file that it had created with mode 444 gave `EIO`.
- **Cause:** the revocation discarded the opens without the record that the end of a lease leaves.
- **Fix:** it leaves that record, without the locks. The record grants nothing: it postpones a deletion, and lets a file's owner open it again whatever its mode.
  A refused host gets one too, because an operator may remove a rule and then add its replacement.
- **Cost:** the unlinked open files of a host that never returns keep their space for an hour, unless space runs short.
- **Tests:** `access/export-change-deletes-open-temporary-file` and `access/export-change-fails-permitted-linux-write` failed on 4edff959, and pass.
