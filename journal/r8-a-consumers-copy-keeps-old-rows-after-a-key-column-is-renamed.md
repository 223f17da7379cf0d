# A consumer's copy kept old rows after a key's column was renamed

**Found by** the independent test of clients.

**How it showed.** A row from HTTP had the Kafka key `{"id":1}`, and after the rename `{"renamed":1}`, at old offsets too. A copy by that key had updated rows twice, and kept removed ones.

**The cause.** The key was spelled with the columns' present names.

**The fix.** Such a rename notes the column's name in `Intake.KeyNames`, once, and keys keep that name. The earlier names that writes may use could not serve: they forget a name that is taken again, and would have changed the keys of tables that were renamed before the upgrade. The note needs format 8, so such a rename is refused until `finish-upgrade`.

**The test** is `a-consumers-copy-keeps-old-rows-after-a-key-column-is-renamed`, and `holds-a-rows-kafka-key-outlives-any-rename`.

**The cost.** That refusal during an upgrade. Tables without such a rename do no more work.
