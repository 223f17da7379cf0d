# The manual's recipes mend a table in place, or stop

**Found by** the tests of a new user's month, of engines, and of clients.

| how it showed | cause |
| --- | --- |
| The second undo put an empty table in place. | The first passed the name on, reads then needed `--generation`, and the commands went on after a failure. |
| Consumers kept the undone writes, or got `POLICY_VIOLATION`. | The mended rows were in another table, loaded over HTTP. |
| Keys that an engine had updated were lost. | Tombstones have no writer, so the recipe kept them and dropped their rows. |
| 100,000 bad rows took 2 GB. | `grep -vxFf`. |
| Getting rows back replaced newer rows, and filled the wrong column after a rename. | It loaded an old version without a look at what had come since. |

**Fix.** One script, [docs/mend.py](../docs/mend.py), does both jobs with the existing commands. It reads and checks everything first.
An undo deletes the keys whose rows are bad and loads their good changes again, so the table's own rule picks the winners and every copy hears of it.

| option | why not |
| --- | --- |
| More lines of shell on the page | The checks need the history and the keys, and three recipes would each repeat them. |
| A new command | It would be a feature, and could do no more than the script, since no request both deletes and writes. |
| A new table, with warnings | Copies stay wrong with no error. |
| A first script of 35 lines | It told bad changes by their text, so a good write of the same row was undone too. It made one read of the changes, which leaves out rows that were deleted later. It refused every engine's update. |

So the script asks for each change's version, and ends a read before each version that has removed rows. It undoes an engine's statement whole.

**What it costs.** A new table could forget a bad removal, and a table with `newest_by` can't, so the script stops there. Between its delete and its load, readers miss the mended keys.
It makes a few reads for each delete or expiry since the good version. The case with 100,000 bad rows holds its limit of 500 MB.

**Tests.** `holds-the-manuals-recipes-mend-a-table-or-stop` judges random mistakes by a model, with a follower's and a consumer's copy.
The cases `the-manuals-undo-*`, `getting-rows-back-*` and `a-consumers-copy-keeps-the-writes-that-were-undone`, and test/removal, run the page's own commands.
