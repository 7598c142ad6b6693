# A stale report counted as the current writer's

**Found by** the second independent test of the metadata server. A revoked writer sent its error report on a session that an MDS restart had ended. The MDS
filed it under the file's current writer, and it selected the repair's source. No data was lost.

**Cause.** Such a request has no client, so every report in it was attributed to the holder of the intent.

**Fix.** It counts as the holder's only if its layout stateid belongs to the current intent. Any other is rejected, and still causes a repair. There is no cost.

**Test.** `history/stale-report-is-accepted` failed 1 of 1 runs at 573aadc, and passes 1 of 1.
