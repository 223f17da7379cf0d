# A stuck table keeps other tables' deleted values

**Open.** `a-stuck-table-keeps-anothers-deleted-values` shows it. A table that has lost a pack gets no checkpoint, so its other packs stay, with whatever else is in them.
Three fixes were weighed by reading the code. None was built, since each puts acknowledged rows at risk in order to erase others sooner.

- **Checkpoint past the lost write.** Nothing would then refer to its pack, so putting that back would no longer bring its rows back. Rows would leave although no user has asked.
- **Blank the other tables' bytes in place.** That overwrites the only copy of the stuck table's rows, in up to three stores, and a restore could no longer count the pack's rows.
- **Copy the stuck table's writes elsewhere, and delete the pack.** Version records never change, so every reader of packs would need a second place to look: reads, checkpoints, `verify`, `restore`, the check for an old store, and the mending of pack stores. That takes a new format.

The last is the safe one. None helps a table whose version record is damaged, since nothing then says which bytes are its own.
