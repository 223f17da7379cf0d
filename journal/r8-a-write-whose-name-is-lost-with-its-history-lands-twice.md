# A write whose name was lost with its history landed twice

- **Found by** `a-lost-region-costs-no-write-that-is-sent-again`, which was then changed to leave those writes out.
- **It showed** when a table had lost a manifest that the version log no longer had. The rows stayed, the names went, and only a warning kept people from sending them again.
- **Cause.** Nothing in a repeat said that it was from the gap.
- **Fix.** [Its receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md) has the version and the restore. If a later restore has lost something of the table, and the history no longer has that version, the write is a duplicate or gets 422. Nothing is stored for it.
  The first plan was 504 `key_forgotten`. But clients retry that, and a writer then never gets to the writes behind it.
- **Not fixed.** A write without a receipt, such as a Kafka batch, can't be told from a new one. Refusing every unknown name would stop all writes to the table, and sequences for ever.
- **Test.** `a-write-whose-name-is-lost-with-its-history-lands-twice`.
- **Cost.** One read of the history for each archived version whose writes are sent again.
