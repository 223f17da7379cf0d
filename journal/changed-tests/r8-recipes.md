# Cases of the manual's recipes

- `resending-a-reject-brings-back-a-key-that-a-tombstone-removed` sends a tombstone with a plain key, which now needs `topic set --keys text`. Only its set-up has changed.
- The cases of the undo expected a table `mended`, and renamed it. The undo now works in the same table, so `undo` in `parts/_user_common.py` renames nothing, and `shell` puts `mend.py` where the commands run.
  - `the-manuals-undo-works-only-once` passes the name on in its set-up, since the undo no longer does.
  - `the-manuals-undo-loses-the-keys-that-an-engine-has-updated` passed if a command failed. Now the rows must be right.
  - `the-manuals-undo-shuts-out-a-kafka-fed-tables-consumers` demanded that the undo succeed. Now it must mend the table, or stop with the rows unchanged.
- That case, `a-consumers-copy-keeps-the-writes-that-were-undone` and `getting-rows-back-fills-the-wrong-column-after-a-rename` no longer pass for a warning in the manual. The last one also wants the refusal to name the rename.
- `getting-rows-back-replaces-a-keyed-tables-newer-rows` also demands that the commands succeed, and that the other row comes back.
- `TestTheManualUndoesABadDeployInAKeyedTable` expects the same rows, in the same table. With `newest_by`, one of its bad writes is a removal, which can't be undone in place.
  There it now expects a refusal that changes nothing, and then follows the manual's way out.
- `moving-from-kafka-makes-a-compacted-topic-expire` no longer passes for a mention of the setting in the manual.
- `a-reader-that-restarts-as-the-manual-says-misses-rows-after-a-restore` follows the manual's new step, as its first form foresaw.
- `test_the_page_on_moving_from_kafka` keeps its checks, and also demands that the page's comparison finds two planted differences.

A second reading added the last two lines. It found no wrong row that would now pass, and four ways closed to pass by the manual's words. Two tests are looser in one way: they take a refusal that changes nothing, where the undo used to go on.
