# Two ways to mend a keyed table made it worse

**The problem.** `rejects --resend` put a reject over its key's later row, in a table without `newest_by`. The manual's undo, a delete by `_turntable_version`, removed the keys of that version with all their good rows.
Both exited with 0, and only the reference warned. A test by a new user found the second, and a review of the known issues the first.

**Options for the resend.**

| option | why not |
| --- | --- |
| Leave out the records whose keys have changed since | The command would have to parse keys as a node does, and a write could still land between its look and its write. |
| Refuse only if the table has changed since | The same race, and a second run after a stop would see its own writes. |
| **Refuse unless `--replace-later` is given** | Chosen. It sends nothing. |

With `newest_by`, a reject is a late row like any other, so that needs no flag. It still wins a tie.

**Options for the undo.** To bring earlier rows back, a delete would have to replay each key's changes, some of which may be erased, and land the winners as new rows. That is a feature of its own.
So the node refuses a delete whose filter names the version, the writer or the arrival, unless it has `remove_keys=true`. The manual has a way that does undo: a new table from the version before and the changes since.
To give up a lost pack needs the parameter too. To allow it wherever the search meets damage would have been a guess.

**`1.200` in a reject.** An earlier release's `load` diverted such a number as it stood, and a reject keeps no flags. `--resend` went by whether the column's other values looked whole. Now it asks for `--decimal-point` unless another value shows the point to be decimal.

**The tests** are `resending-rejects-undoes-a-later-write`, `undoing-a-version-removes-a-keyed-tables-keys` and `resend-takes-thousands-for-a-fraction`.
