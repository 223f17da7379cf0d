# A truncate went by the source's clock

**Found by** the independent test of clients, with real Debezium. Postgres's clock was set back by a minute. None of 50 inserts after a truncate showed, and a truncate after the change left all 51 earlier rows.

**The cause.** Places sort by time first, since a new server's log starts again.

**The fix.** If time and position disagree, either may be wrong, so the order of landing decides. With real Debezium all 50 inserts then showed, and 1 of the 51 rows was left.

**The tests** are `debezium-truncate-hides-rows-after-a-clock-is-set-back` and `TestATruncationGoesByTheOrderOfLandingIfTimeAndPositionDisagree`.

**The cost.** Across a change of server, an event and a truncate that overtake each other are misjudged.

**What is left.** That one row was a snapshot's. It has a later time and a lower position than the truncate, and landed before it. All that is also true of a blocking snapshot's row that has overtaken the truncate, which must stay.
So no rule on these events can tell the two apart, and to keep the row is the smaller harm. `debezium-truncate-leaves-a-snapshot-from-before-a-clock-was-set-back` is expected to fail.
