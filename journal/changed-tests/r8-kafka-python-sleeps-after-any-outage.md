# The mixed history knows that kafka-python sleeps after any outage

`mixed-history-disks` and `mixed-history-moved-packs` [failed with a new seed](../r7-the-record-of-promises.md), since kafka-python waited 26 s after all nodes had been down. **The judge was wrong.**
That is the listed `kafka-python-sleeps-on-after-an-outage`, in which the client calls no node. But the judge knew it only after a restore, and not after "kill all nodes" or "kill everything".

It now knows it after all of those. That alone would hide a node that really keeps kafka-python waiting then. So the histories have a second such producer, with the manual's `reconnect_backoff_max_ms=1000` and a tenth of the load.
No outage excuses that one, not even a restore, which used to excuse kafka-python wholly. The seeds, the limits and the other clients are the same.

A second reading found it as strict for the nodes. The first producer is newly excused after those two faults, for up to 60 s, but its twin sends to the same topics and is not. A pause excuses both, as before. The histories were not played again for this.
