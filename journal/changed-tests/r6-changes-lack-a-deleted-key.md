# The model's changes lack a deleted key, whatever `after` is

The model in test/model hid a deleted key's other rows only from a read that reached back to the deleted row. That is [the fault](../r6-changes-kept-a-deleted-keys-late-row.md) itself.
It now hides them from every read of changes. Rows are compared exactly, as before.
