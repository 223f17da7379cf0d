# Each door listed a write's options by hand

| found by | how it showed | cause | fix |
| --- | --- | --- | --- |
| The test of each mechanism against each operation: `an-engines-rows-expire-at-once-through-a-slow-clock` | An engine's inserted and updated rows expired within seconds, through a node whose clock was ten minutes behind. | The Iceberg door gave rows `time.Now()` as their arrival. The other two take the store's clock if that is later. | `rows.Sender.Options` gives all three doors the arrival, the writer, the confinement and the intake. Engines get their `Sender` from the HTTP door, with its clock. |
| The test of engines: `a-late-commit-doubles-its-rerun-in-a-table-with-arrivals` | A held-up commit landed beside its rerun with the same rows. | The digest that ties them covered `_turntable_arrived`, which differs for each try. | `File.DigestOfSent` leaves that column out. In other tables the digest is as before, so it agrees with that of a node of 57518ada. |
| The first test again: `an-engines-copy-of-a-topic-has-none-of-its-values` | `CREATE TABLE … AS SELECT *` of a topic's table succeeded, and had only nulls. | Nodes discard what a writer sends for a filled column, and `_turntable_value` is the user's data. | A commit gets 400 if more of its rows have such a value than it removes rows. An update still loses the value, as the reference says. |

**What is left.** An overwrite that replaces at least as many rows as it brings looks like an update, and so still loses those values.

**Cost.** The digest reads the same bytes once, as before. No other path does more.
