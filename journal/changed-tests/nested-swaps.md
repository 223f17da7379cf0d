# A swap has up to 500 versions

The simulator refused a swap of more than 128 operations, as etcd does. Larger swaps are now sent as nested transactions, so it refuses one of more than 512.
`TestASwapOfHundredsOfVersionsLandsWhole` shows that etcd takes that many with its default limits.
`TestASwapHasFewEnoughOperationsAndNoTableIsLeftOutTwice` has the same limit, and four times the tables.

Checked: not yet
