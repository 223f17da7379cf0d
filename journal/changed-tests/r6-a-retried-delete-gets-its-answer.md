# A delete that is retried after a rotation gets its first answer

`TestARepeatedDeleteSparesTheTableThatTookTheName` and Python's `test_a_retry_spares_the_table_that_took_the_name` lose the answer to a delete that has landed, and then rotate its table.
They demanded an unknown outcome, and then a refusal, which [was the fault](../r6-a-landed-delete-was-called-not-written.md).

They now demand the first receipt, with the former table's name. Their checks that the new table is untouched are as they were.
