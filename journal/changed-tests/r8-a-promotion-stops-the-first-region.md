# A promotion stops the first region

`holds-a-promotion-is-final` wrote the row 6 to the first region after the promotion, required an acknowledgment, and then expected the row to be gone. That was [the bug](../r8-the-first-region-takes-writes-after-a-promotion.md).
It now requires that write to be refused. The rest is unchanged, and the mirrors that wake afterwards still have the rows 4 and 5 that they could copy.

A second reading found it as strict for the mirrors. It waits for up to 60 s until the first region has stopped, and sends nothing meanwhile. So it does not judge writes between the promotion and that stop, which the first region can still acknowledge.
