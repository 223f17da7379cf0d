# A full catalog on a machine that is short of CPU

**How it showed.** CI found it. On a [crowded host](r4-35-crowded-host.md) the four tests of a full catalog failed in most runs. A node was ready or took a write
while the catalog should have been full, or gave the wrong reason, or could not read. Under the race detector such a machine takes 5 to 15 s to defragment 64 MiB,
as a real one does for gigabytes, and a member answers nothing meanwhile.

| cause | fix | the test that fails without it |
| --- | --- | --- |
| A member that did not give its size within 0.4 s counted as away, so a node cleared the alarm with nothing freed. It also cleared one that had been raised anew while it was defragmenting. | Just before it clears the alarm, a node must see that its member has room. | `TestTheAlarmStaysUntilAMemberIsSeenToHaveRoom` |
| A node passed over the member that another was defragmenting, and began on the next. So all members stood still at once, and reads failed. One member was also defragmented by several nodes in a row. | A node gives way if a member takes connections and does not answer. It pauses and looks again before it defragments. | `TestAMemberThatAnotherNodeHasJustShrunkIsNotShrunkAgain` |
| A node learned that the catalog was full only by asking for its size. If that timed out, its refusals said "cannot reach the catalog". | Any refused put tells it, and it waits 2 s for the size. | `TestARefusedPutShowsAtOnceThatTheCatalogIsFull` |
| A change to a wide table sent its padding 64 calls at a time. Heartbeats queued behind four such changes, and nodes refused all writes. | Eight at a time. | `TestPaddingSendsNoMoreAtOnceThanAllClientsMay` |
| An undrop fetched the columns of every table, 17 MB beside 60 wide dropped ones, and ran out of time. | It leaves out the tables whose short root has another name. | `TestFindingADroppedTableReadsNoOtherDroppedTable` |

Giving way is no lock, since a full etcd can store none. Two nodes that look within one round trip still both defragment, which costs only time.

**Two faults were the tests' own**, and [those parts are replaced](2-changed-tests.md#round-4).

- `fillEtcd` took five seconds without room to mean that the nodes could free nothing more. But they were still defragmenting, and then rightly took writes.
- `TestChangingColumnsCannotFillTheCatalog` needed about 60 renames within the 10 s of history that the nodes keep. At eight, nothing is refused, and nothing should be.

**The cost.** A full catalog recovers about 0.75 s later, and 1.6 s more for each member that is paused or cut off. A member that takes connections and hangs
holds recovery up for a minute. A change to the widest table takes nine round trips for its padding instead of two, and one to a table with under 36 KiB of columns takes what it did.
An undrop makes one more call for each 63 tables.

**What is left.** With about a third of a core for a whole cluster under the race detector, calls to the catalog still time out, and
`TestCreatingAndDroppingCannotFillTheCatalog` cannot make its 60 tables in 90 s.
