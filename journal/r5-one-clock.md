# One wrong clock destroys no row

Every expiry can be undone for a period, expiry waits for a person after a jump of the clocks, and erasure needs the epochs and the recorded time to agree.

**The problem.** Three nodes of `turntable up` came back with their machine's clock a day ahead. They outvoted nobody, since they share that clock. All 100 rows of a table that keeps 12 hours expired, and the next checkpoint took them from every version.
Erasure had the opposite fault: it trusted only the epochs. An upgrade that lengthened them unseen erased early, and a restore that could not tell their length erased late.

## Every expiry is recoverable

Expired rows now go the way of deleted ones. That removes the split of an expiry at the rule's first row, and the rewrite of a file of which a tenth has expired. Engines get a live copy of such a file instead, unless it is the oldest of many.

The cost is room: 43 to 86 hours of rows by default, which is 2 to 4% for a `keep` of 90 days, and 3.6 to 7.2 times the table for one of 12 hours. A shorter `--erase-within` lowers it.
`TestATableAtSteadyLoadStaysLevel`, with a `keep` of 40 epochs and a deadline of 200, peaked at 891, 1,097 and 982 KB. The figures recorded before were 496, 533 and 473 KB.

## Expiry waits after a jump

The epochs are a second clock that no setting moves. To compare the two needs a pair of readings from before the jump, which outlives a restart. Only the last place was built.

| where the pair is kept | verdict |
| --- | --- |
| the table's newest record | The first write after the jump replaces it. |
| its last expiry's record | That may be as old as `keep`, and epochs may run a quarter late, which hides a jump of a tenth. |
| one setting for the cluster | Each table has its own tolerance and confirmation, so it would need a list of jumps. |
| one setting for each table with a rule | The owner renews it about ten times in `keep`. It names the count of the table's rules, so setting the rule again voids it. |

A hold must be stored, or the allowance for late epochs would grow until it covered the jump. The tolerance is at least 15 minutes, so that a restart holds no table.
The first look under a rule compares with the rule's own record, if that is still in the tail. A stop of the whole cluster can't be told from a jump, and costs one `turntable retain` for each table.
The setting needs no new format, since earlier releases pass over it. Their nodes do not hold expiry.

## Erasure has two witnesses

A removal is due when the epochs say so and its record's time is old enough. With that check, epochs of unknown length can count at the longest known one, where they counted for nothing.
So a node no longer guesses whether an upgrade has changed the settings: it always marks the earlier epochs as unknown.

- **Letting the clock alone count unknown epochs** was rejected. A restore onto a machine whose clock is ahead would erase dropped tables at once.
- **Always waiting for the clock** was rejected too. A record's time never falls, so one holder that was a year ahead would stop its table's erasure for a year. A record from the future has no say, and the known epochs decide.

Erasure can still be late if the unknown epochs were longer than all known ones. That takes a restore without any backup, and shorter epochs from then on.
