# An engine without a node reads whichever disk the store has

`mixed-history-keyed` demands that a published table's hint never goes back, and that its files stay. Seeds 10214 and 10216 failed on reads that were made while the test itself ran the store on an old or an empty disk.
Such a reader asks no node, so nothing can refuse it, and [the guarantees](../../docs/guarantees.md#what-everything-assumes) assume that the store keeps its objects.

Those two demands now leave out the reads that overlap such a fault. Their rows must still be those of their version. No fault, load or seed has changed, and both records were judged again, not played again.

Checked by someone who did not write the change: as strict wherever the store is the right one, which is all that is promised.
