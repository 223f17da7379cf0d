# A swap has up to 500 versions

The simulator refused a swap of more than 128 operations, as etcd does. Larger swaps are now sent as nested transactions, so it refuses one of more than 512.
`TestASwapOfHundredsOfVersionsLandsWhole` shows that etcd takes that many with its default limits.
`TestASwapHasFewEnoughOperationsAndNoTableIsLeftOutTwice` has the same limit, and four times the tables.

Checked by someone who did not write the change: as strict. The limit follows the product, a test on a real catalog backs it for 512 small versions, and every table must still be served within three swaps.
