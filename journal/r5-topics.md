# Topics, and how one moves without doubling a batch

**The problem.** `depot.scans.v1` can be no table's name, so its producers could not connect. A map from topics to tables is easy. Changing it is not:
a batch lands in the old table, its answer is lost, and its retry goes to the new one. A node with an old copy of the map can also land a batch in the old table at any later time.

| option | verdict |
| --- | --- |
| Nodes read the map again every second. | Not enough by itself: a node may pause after its read. |
| A topic can't move. | Deleting and defining it again is the same move. |
| A producer's id stays with the table that the topic had when the id was given out. | Exact, but a running producer would never move. |
| Each swap compares the topic's key. | It changes the commit protocol for something that is rare. |
| Mark the topic, raise the old table's generation, and then note that table as a former one. | Kept. Generations and the search in former tables were there already, for renames. |

Only the last was built. It costs one comparison in the catalog for each generation that a node meets, and one a second while batches come. A move costs the old table an alteration.
The former tables are in the topic's own record, so the settings log brings them back with it. The simulator and the model do not have topics.
`TestRecordsLandOnceAndWholeWhileEverythingChanges` moves one three times under load, while nodes are paused and killed.

**`evolve`** only adds and widens, so two schemas can't undo each other. Up to eight new columns are added one by one, which leaves the generation alone, and more in one edit.
Required fields become optional columns, since a later schema may leave them out. Plain JSON adds no columns, because one value does not tell a type. It is off by default, since it lets a token that may only append change a table.

**Several lines in one record** give more rows than the producer has numbered. A stream's end was its first number plus its rows and rejects, so from format 5 on a write also stores the difference.
