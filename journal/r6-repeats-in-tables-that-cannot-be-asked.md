# A repeat landed again if its table could not be asked

**Who found it.** The independent test of the core, and the test of the listed bugs. After 4,096 renames, nine rotations or an erasure, a repeat without a generation landed in the name's next table, or deleted its rows. `version=` read that table too.

**The cause.** Nodes asked only eight former tables, and passed over those that were erased or forgotten.

**The fix.** Nodes ask every former table. If one can't be asked, a write without a generation is refused, unless the present table knows it or its producer has used a lower number since. `after` and `version` need the generation once another table has had the name.

Names share the marks of forgotten tables, so that rule would in time refuse requests for every table. A mark therefore has a Bloom filter of its names. A restore drops the filters, which only refuses more.
The mark that a restore leaves for all names refuses only numbered writes. For keys and reads it would stop every table for the sake of one whose history is trimmed or damaged.

**The tests** are `repeats-land-again-after-4096-renames`, `bare-sequence-lands-again-after-erasure`, `bare-sequence-lands-again-after-nine-rotations`, `bare-version-carries-on-in-another-table` and `bare-producer-goes-on-after-an-erasure`.

**What it costs.** A numbered write without a generation takes one lookup for each former table, which was not measured. After an erasure, a new producer must send the generation once.
