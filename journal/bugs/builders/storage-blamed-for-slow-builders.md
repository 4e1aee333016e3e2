# A storage node was relieved because the builders were slow

**Found by** `SlowProcessors.OfBuildersShedWholeTrains`, which saved 78% of the builders' capacity where it demands 80%. Another build of the same source saved 87%.

**Cause.** Counting the messages showed six pieces for each train, and not five. Builders whose loops were behind had reported long waits for storage, and by chance one node's were longest. The coordinator relieved it for the rest of the overload. The other two then needed a third row of parity, which the builders had to send. `status` blamed storage's links.

**Fix.** While a builder holds trains back because its own loop is behind, it reports no wait for storage. The test now saves 88%, and demands that no storage node is relieved.

**The price.** A storage node that really is slow during such an overload is only worked around, piece by piece, until the builders have caught up.
