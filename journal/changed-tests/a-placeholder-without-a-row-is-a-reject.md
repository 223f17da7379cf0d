# A placeholder without a row is a reject

The judge of `mixed-history-keyed` demanded that Debezium's placeholder is stored if its key has no row, and that nothing is rejected. [That stored placeholder was a wrong answer,](../r5-debezium-key-updates.md) and is now a reject.

The model now works out which events must be rejects. It demands just that many in each write, and that no reader or consumer gets one. No fault, limit or load has changed.

Checked by someone who did not write the change: as strict.
