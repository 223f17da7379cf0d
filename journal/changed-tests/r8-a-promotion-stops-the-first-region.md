# A promotion stops the first region

`holds-a-promotion-is-final` wrote the row 6 to the first region after the promotion, required an acknowledgment, and then expected the row to be gone. That was [the bug](../r8-the-first-region-takes-writes-after-a-promotion.md).
It now requires that write to be refused. The rest is unchanged, and the mirrors that wake afterwards still have the rows 4 and 5 that they could copy.
