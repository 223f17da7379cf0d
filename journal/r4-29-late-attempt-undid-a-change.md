# A late first attempt undid a later change

**How it showed.** A client gave up on an attempt, succeeded on another node, and then corrected its retention rule. TCP delivered the first attempt, the old rule was back, and every row expired.
A late undrop brought back a dropped table. Likewise a late request could bring back a table, a column or a token's name, or revoke the next token of a name.

**The cause.** These requests carried no condition, or one that the change did not move: a new rule leaves the generation alone.

**The fix.** Every change that a client or the command sends says what it was meant for. A root counts the changes of its rule, the count is part of `Turntable-Generation`, and the holder checks it.
Added columns and undrops carry the generation. A request about a name carries the catalog's revision, and its transaction compares the key that records the name's release.

Those calls cost one more round trip. After a lost answer and someone else's change they fail with `table_altered` or `overtaken`. The count is stored only from format 4 on.
A request without these headers, which includes an Iceberg engine's drop or rename, is bounded only by its epoch: nothing tells it from a new one.

**The tests.** The cases `late-retry-brings-back-an-old-retention-rule` and `late-retry-brings-back-a-dropped-table`; `TestALateCopyOfAnyChangeUndoesNothing`, python/tests/test_repeats.py and `TestRulings`.

**The attack.** Bare requests lay in a frozen node for 68 epochs. Drops, deletes and new tables were refused, but a token was made, one was revoked, and `finish-upgrade` was taken: only the door had judged them, by its own old epoch.
Their transactions, and a namespace's, now compare the epoch. `TestBareChangesThatLayInAFrozenNodeAreRefused` and `TestAChangeOutsideTablesIsRefusedIfItBeganTooLongAgo` show it.

The case `late-bare-change-undoes-a-later-one` shows what is left for requests without these headers, and is expected to fail.
No fix exists for it. A request that was held up on its way, and a new one on a connection that lay idle meanwhile, reach the node as the same bytes at the same time, and the second must be taken.
Refusing every change on a connection that is older than the table's last change would refuse that one, with a conflict. Demanding the header would refuse every earlier client.
