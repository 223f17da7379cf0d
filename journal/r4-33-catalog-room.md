# An admin of one table filled the catalog for five days

**How it showed.** 1,984 staged creates of its one name filled the catalog's 512 MiB. From then on no one could make a token, a table or a column.

**The cause.** A token's names bound its live tables, but not its dropped and unfinished ones, which keep their room until they are erased.

**The fix.** A token with `--tables` gets 403 `catalog_full` for a new table while the dropped and unfinished tables of its names take a sixteenth of the room.
The count is made from the catalog, so it holds across nodes and restarts. It costs such a token a list of the tables for each create, once the catalog holds over 32 MiB.
Sixteen such tokens together could still fill it, so none gets a new table once three quarters of the room are in use. Twelve can thus keep other limited admins from making tables, but not the operator.

**The tests.** `TestATokensDroppedTablesHaveOnlyAShareOfTheRoom`, `TestLimitedAdminsTogetherLeaveRoomForTheOperator`, and the case `one-table-admin-fills-catalog`.
