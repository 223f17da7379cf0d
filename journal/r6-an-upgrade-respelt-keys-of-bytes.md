# An upgrade changed the keys of Debezium's rows

**Found by** the independent test of the Kafka fixes.

**How it showed.** With a source's bytes in a `string` key, an update after the upgrade added a row, and a delete removed none.

**The cause.** A fix had such bytes stored as their text, where they had been in base64.

**The fix.** [In a key's column](../internal/format/framed/debezium_envelope.go) they stay in base64, which also holds those that are not UTF-8. Waiting for the new format would only have put the break off.

**The tests.** `TestBytesInAKeyOfTextStayInBase64`, and the case `an-upgrade-changes-the-keys-of-debeziums-rows`.

**What is left.** The same bytes are spelt in one way in a key, and in another elsewhere.
