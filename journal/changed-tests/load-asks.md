# Tests that changed when `load` began to ask

[The decision](../r5-load-asks.md) changed what users see, so these tests follow it.

| test | change | why it is as strict |
| --- | --- | --- |
| cases `load-doubles-a-file-after-another-machine-used-its-path`, `load-doubles-a-file-that-gained-a-column` and `load-doubles-a-requoted-file-of-the-last-release`; e2e `testLoadOfAFileThatHasLostAColumn` and `testLoadOfAFileWithAnotherFirstRow` | The file that is really new is loaded with `--new`. | The corrected file still gets no flag, and the counts of rows are the same. |
| those two e2e tests, and `testLoadOfAFileThatWasSavedAnew` | They expect the refusal's new words. | The same files are refused. |
| case `load-has-no-notes-of-the-last-releases-loads` | It gains an edited first row, and `02134` is loaded with `--new`. | Without the flag, that load would stop before its value mattered. |
| e2e `testAnInferredTypeChangesNoValue` | A chosen type needs `--allow-rounding` too. | It checks both ways. |
| e2e `testLoadOfFilesThatLookAlike` | Files in another order are recognized, where they were refused. | The table must still have 4 rows. |
| e2e `testLoadOfAFileThatIsAllHeader`, and `TestInference` | CR line ends, tabs and JSON arrays are no longer refused. | The cases `load-refuses-*` check their rows. |
| the model-based test's `load` | It gives `--allow-rounding` and `--decimal-point`, since it writes nanoseconds and `7.000`. Rows of which one is empty in CSV go as NDJSON. | The same rows must come back. |
| `TestDeltasOfOver32BitsAreRefused`, `TestDeltasOf32BitsAreRead` | They read the whole file, where they only opened it. | The same error is demanded. Arrow's library gives it at the page. |
| `load/fields_test.go` | Removed with `fields.go`. | Any other contents now stop the load: `testLoadOfAPathWithOtherContents`. |

Checked by someone who did not write the change: as strict. Each corrected file is still loaded without a flag, and the counts are the same. The model-based test no longer sends a row without values as CSV, which `load` now passes over.
