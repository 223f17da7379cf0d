# A field with a dropped column's name was discarded without a word

**Who found it.** The test of the listed bugs. A table with a rescue column acknowledged such a field, and kept it nowhere. So did an evolving topic, for ever.

**The cause.** It was meant to keep a dropped column's values out of the table.

**The fix.** The field is unknown like any other, so it is rescued. An evolving topic still does not add the column again. Debezium's placeholder for such a field is left out if no earlier row has the value.

| option | verdict |
| --- | --- |
| Name the field in the receipt | The value is still lost, and Kafka's answers have no place for it. |
| Refuse the write | It stops the old senders that a rescue column is for. A topic's whole rows would become rejects, with the value in them. |
| **Rescue it** | Nothing is lost, and no sender stops. |

**The tests** are `a-dropped-columns-name-discards-a-field-for-ever`, `TestADroppedColumnsFieldIsRescuedAndItsPlaceholderRejectsNothing` and [those that changed](changed-tests/r6-a-dropped-name-is-rescued.md).

**What it costs.** A drop no longer keeps later values out. Senders must stop sending them, or use `unknown=ignore`. A row that has such a field and also sets the rescue column is now bad.
