# Swaps behind each other, at their first load and with Kafka

The first fault test of these [was dropped](../r7-swaps-behind-each-other.md) before it was committed, so it has been written again from that entry's numbers. All three cases are in `test/cases/long`.

| case | what it plays | outcome, at a load average of about 70 |
| --- | --- | --- |
| `holds-swaps-behind-each-other-at-a-high-load` | 1,500 writes a second, a catalog 150 ms away, and a holder that is killed, restarted, paused and drained | Holds, with no excuse. 366 swaps landed behind another. |
| `holds-swaps-behind-each-other-meet-faults-under-kafka-producers` | The eight faults of `TestSwapsBehindEachOtherMeetFaults`, with a producer for each depot and a checkpoint every 2 s | Holds, with no excuse. |
| `slow-swaps-keep-kafka-producers-on-one-swap-at-a-time` | Those producers with swaps of 500 ms, beside the same writes over HTTP | **Expected to fail:** 11% of Kafka's swaps went behind another, and 45% of HTTP's. No promise broke. |

`TestSwapsBehindEachOtherMeetFaults` has the same load, faults and limits. If it finds no pair, it now has its history judged before it fails.

A second reading found no excuse in the first two cases, and in the third only that for its share. A missed pair still fails the older test. There was no first form to compare with.
