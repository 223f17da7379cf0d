# A paced bundle is refused in part

**Who found it.** CI. Under the race detector, `TestEachWriteOfABundleKeepsItsOwnPromises` got 429 from line 564 of 2,000 on: "this client's writes are slowing those of others".

**How often.** Beside a full CI run, 2 of 20 runs failed so, and 2 of 20 with the nodes of `143dcc3b`.

**The cause, by reading.** A write by another token or to another table just before makes the bundle's client a dominant one, which is paced, although nobody else is writing any more.
If one write then runs out of patience at the door, all that follow it for that table are refused.

**Still open.** No fix has been tried, and the test is unchanged.
