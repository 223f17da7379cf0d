# Records are in lists

From format 7 on a swap stores its records under one key, and a fold moves them to lists. These tests looked at, or relied on, a key for each record.

- `TestADamagedRecordKeepsNoOtherTablesValues` overwrote the key of a table's first version. It now folds the group, and flips a byte of that same record in its list. Its checks and limits are the same.
- `newFormatWriters` in `test/upgrade` read the records under `version/`. It now reads the lists there and under `versions/` too, so it sees at least as many.
- `lander` in package `rollback` put table 1's versions into group 0's swaps, which no holder does. A reader now looks only in the table's own group, so it uses group 1.
- `TestATailIsLongByItsBytesToo` passes the same records as a list, since a tail no longer comes in one answer.

A second reading found each as strict. `TestWatchesAreToldOfSwapsThatEnterAZoneOnce` now also expects a pushed record's revision as its anchor, and still compares the whole record.
