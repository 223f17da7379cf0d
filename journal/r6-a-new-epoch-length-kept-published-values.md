# Longer epochs kept deleted values in a published table

**Who found it.** An independent test of the operator's tools. With a deadline of 100 s, a published data file still had a deleted value after 132 s.

**The cause.** A publication stored its deadline as a number of epochs, which a change of the settings left as it was.

**The fix.** Nodes ask the maintainer, which counts each epoch at the length that it had, as it does for dropped tables. That also heeds a lowered `--erase-within`. The number is still stored, for the earlier release's nodes during an upgrade.

**The tests** are `a-new-epoch-length-keeps-deleted-values-in-a-published-table` and `TestPublishedValuesGoInTimeAcrossAChangeOfTheEpochLength`.

**What it costs.** Nothing.
