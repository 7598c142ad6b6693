# A current copy waited for a second one

The review of the journal and the manual listed two waits for which all saved data is on a running server.

**A sole mirror.** Linux saves an overwrite without telling the MDS. With fewer than four data servers there are no
[sequence witnesses](sequence-witnesses.md), so only the other mirror knows of that write. If both crash and one returns, its
disk looks the same whether it is current or an image from before the write. Serving it would give old bytes in the second case.
The MDS [has since become a witness](unconfirmed-intact-disks.md).

**Two members.** One member misses a commit, the other two stop, and one of them starts beside the lagging one. The
[witnesses](member-witnesses.md) record the exclusion, but not each later commit. So the starting member looks the same whether
it is current or has lost commits that only the absent member still has. A fix needs a third party in each commit during an
exclusion, and [has since been built](lagging-peer-blocks-two-members.md).
