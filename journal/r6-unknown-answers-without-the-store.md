# Writes get 504 at the start of an outage of the store

**Who found it.** A review of the promises that had been weakened. Runs at 3,000 writes a second with outages of the store had about 16,000 answers of 504 each.

**What was measured.** Three nodes each took about 15 writes a second, and the store was paused three times for 15 s, on a crowded machine.
Each node's first 503 came after 2.4 to 2.7 s. In each outage, 35 to 39 of a node's writes got 504, and none of them was sent after that first 503.
So a node says "unknown" only for the writes that were under way before it knew. Their number is the rate of writes times the 2.5 s that it takes to know.

**Why nothing was changed.** Those writes have gone to an uploader. A PUT that hangs may still arrive, and a replay would land its rows. To prevent that, the node would have to write to the store that it lacks.
Giving the store up sooner would refuse writes whenever it is slow.

**The test** is `holds-only-the-first-writes-of-an-outage-are-unknown`.
