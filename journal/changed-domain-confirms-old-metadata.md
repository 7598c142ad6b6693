# A server that changed its failure domain let old metadata pass

- **Found by** the independent test of the [log witnesses](change-without-log-witness.md).
- **Symptom:** an old image of the MDS answered `ENOENT` for a saved file.
- **Cause:** two servers of one domain formed a quorum after one had moved to another. The image still took both for one missing domain.
- **Fix:** a server with a new domain joins the witnesses again.
- **Test:** `mds/changed-domain-confirms-old-metadata` failed 3 of 3 runs for its author, and passed 1 of 1 after the fix.
- **Cost:** that server cannot confirm a start until it has joined again.
