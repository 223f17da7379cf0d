# One copy of a row for each zone

**Problem.** On the peak day each of twelve nodes reads all of the hot table's new rows, and each asked the owner for them. They wanted 260 MB/s, and the owner served 64 MiB/s, so the rest came from packs.
Each row also crossed to another zone eight times, or sixteen if the node had both followers and lookups.

A write has about 252 bytes. It must reach two other zones, so the roofline is 504 bytes between zones.

## Options

The first four figures are from prototypes, with twelve nodes at a sixteenth of the load, and one run each.

| option | bytes between zones for a write | against it |
| --- | --- | --- |
| As it was | 1,180 | 854 GETs of packs a second |
| The owner serves all that it is asked for. | 3,990 | One node sends 263 MB/s. |
| Readers ask a relay in their zone, which asks the owner. | 690 | A row that came from the relay's zone goes back there. The relay waits on others' behalf, so it needs goroutines, a bound, and a rule against loops. |
| Origins send every table's rows to every node, through each zone. | 560 | They do so whether or not anyone reads. |
| **Origins send to one reader in each zone that has any. Its neighbours ask it, and then the owner.** | see below | It takes 2 s to begin. |

In the last, a node says once a second which tables it keeps reading. The relay is picked among those who have said so. That settles most of the faults without a rule for each:

- A relay that is silent or has restarted no longer says that it reads, and so stops being one, evicted or not.
- A zone with one reader sends that reader the rows directly, and a zone with none gets nothing.
- A relay never asks anyone. It answers from the copies that it keeps for itself anyway, and those go within an epoch.
- Nodes at format 6 say nothing, so there are no relays.

What a node may serve is now 32 MiB/s for each core. In a cluster without zones the owner still serves every reader.

## Measured

Twelve nodes in three zones shared 16 quiet cores, with a tenth of the peak day's writes and followers, and no lookups. The figures are for all writes, of which half go to the hot table and the rest have few readers.

| three alternating runs of 18 s | bytes between zones for a write | writes read from packs |
| --- | --- | --- |
| without relays | 1,233, 1,269, 1,294 | 0 |
| with relays | 424, 412, 449 | 0 |

The runs without relays also polled. On twelve machines at the whole load, with lookups, it was 460 to 570 bytes from the second to the tenth minute.
We did not count the hot table apart. If the other tables' writes cost 200 to 350 bytes, its own cost about 600 to 800 there. Requests for rows, and readers that pass a slow relay over, are the rest.
The records of versions go between zones too, and are not in these figures.

## What we got wrong

- **We took a copy to be there before its write lands.** But the uploader tells the holder itself, so a write can land before its origin has shared it. A checkpoint could also release copies that a follower was about to ask for.
  On a crowded machine twelve nodes read 368 and 253 writes from packs in 20 s. Followers now ask again for up to 40 ms, and the owner keeps copies a second longer. It was then 8 and 1.
- **Small runs hid the worst.** The twelve machines read 1,000 to 20,000 writes a second from packs, and up to 200,000 once they were overloaded. Their followers fell behind a few times a minute.
  One that catches up reads the data files first, and comes to the tail seconds later, when a checkpoint has taken those copies. That would be a whole tail from packs each time, which fits the counts.
  A read that misses 64 copies now looks for a newer root. In `TestAReadThatACheckpointHasOvertakenGoesOnInItsFile` such a read takes at most 20 GETs, and not 1,300. **It has not run on those machines.**
  It first went by the time at which the peers had answered. If they took over a second to lack the writes, the read looked again and again, and got no further.
