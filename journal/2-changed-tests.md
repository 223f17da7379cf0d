# Changed tests

When a fault test fails, the system is fixed, not the test. So each change to one is checked by someone who did not make it.
This covers every change, after a file's first commit and up to 6c82f29, to `test/{faults,storefaults,upkeep,operating,sim,cluster}`,
`internal/history`, `internal/bench` and upkeep's seeded test. Edits made before a first commit can't be seen, except where the journal tells of them.

**None was found to have loosened a test so that a failing system would pass.** Two had given up more than they needed to, and are strict again.

| commit | change | verdict |
| --- | --- | --- |
| before its first | Upkeep's ninth planted bug, a checkpoint on the wrong base, was dropped because no seed caught it. | The check was blind, and the bug real. **Restored**, with a new check on every swap: it may bring in nothing that clean-up could already take for garbage. Seed 6 catches it. |
| 67a7559 | Upkeep's test no longer looks up the names of versions that are not appends. | It goes with a deliberate change: a checkpoint's name may be forgotten early. **Narrowed** to checkpoints. |
| 58e6489 | The simulator may take 20,000 seeds, not 3,000, to find a planted bug. | Looser, but it rescued nothing: the rarest bug was found at seed 1,174 before and after, and at 113 later. It limits a search for planted bugs, not what the system must pass. Kept. |
| 23b57a4, 0b153ac | The overload test offers 25,000 writes/s, not 8,000, and fails if the cluster keeps up or evictions were not counted. Its two modes run one after the other, and a write that finds no free connection is dropped. | Stricter on the whole. The last two ease the machine and the generator; one cluster still gets all that 16,000 connections can carry. Kept. |
| 0b153ac | A wait that runs into the next fault is cut short for the first. | As strict: it counts in full for the next, which a test shows. |
| 87f7c66 | A healthy node's refusals count as a stall. | Stricter. |
| a24fe6b | The long read uses 48 MB of noise. | Stricter: before, it could not fail. |
| 837ca00 | The restore test repeats its backup until that refers to a pack, and expects 201 for a new column. | As strict. It waits for its precondition, where it used to fail without it; what it then checks is the same. |
| b389ab4 | The simulator counts a swap in flight as holding the turn, and loses views apart from replies. | Stricter. Seeds draw other storms than before, and scripts 05 and 12 no longer lose views with their replies; a third of all storms now do. |
| 4e6e3ef | Holders are not checked after a tick without effects. | As strict: such a tick starts no swap. |
| e3d9840 | The simulator is left out of the race build. | As strict: `make sim` runs all its tests. |
| 2a4c098, 6deb0a7, a02147f | Archived tries are checked; Iceberg loads count as reads; one table has no keeper. | Stricter. |
| 14805dd, 19b45b7 | Shards that end a second apart can be merged; the final read gives up a dial after 3 s and asks another node. | No check is touched. |
| b16c3cf, 17c1755, f860d93, 6dccf21 | New tests and faults. | Additions. The one for a store that comes back empty sends no write in the second that nodes need to notice; that window is a known limit. |
| 5b0c1b2, 6d5d67f, bb6ab52 | Renames, and cheaper sockets in the generator. | No effect. |
