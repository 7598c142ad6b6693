# `cp -u` replaced a symbolic link instead of the file behind it

**Found by** the third independent test of the operator's tools.

**Cause.** An update compares with the file behind the destination, but renamed its new file onto the link.

**Fix.** It follows the link first.

**Test.** `access/update-replaces-destination-link` failed 1 run of 1 before the fix, and passed 1 of 1 with it.

The independent test of this fix showed that it then replaced a write-protected file behind the link, and missed the temporary file of a
killed copy. Both are fixed: `access/update-replaces-protected-file-behind-link`, `access/update-through-link-keeps-temporary-file`.
