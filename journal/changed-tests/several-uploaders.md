# The ballast that splits the uploaders goes to two tables

`TestOneOfSeveralUploadersKilled`, `TestOneOfSeveralUploadersPaused` and `TestCutOneOfSeveralUploadersOff` sent their ballast to one table.
With [lanes](../r5-lanes.md) a group has one uploader, so that ballast splits nothing. The tests then stopped before their faults with "the uploaders have not split",
unless a second node happened to step in for a late one.

The same 128 writers now send the same bytes, half to each of two tables in different groups. The faults, limits, timing and measured load are the same.

Checked by someone who did not write the change: as strict. Every node sends to both tables, and the tests still fail unless two uploaders are at work before the fault.
