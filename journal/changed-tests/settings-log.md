# Tests of the notes that the settings log has replaced

| test | what became of it |
| --- | --- |
| `restore-does-not-name-lost-tokens` | It demanded that a restore names the token and the namespace that it loses. `a-lost-catalog-costs-tokens-and-namespaces` makes the same three kinds of each, and demands that none is lost and that the removed ones stay removed. |
| `TestALostCatalogIsExpectedToCostNewTokensAndEmptyNamespaces` | It skipped on its bug. `TestALostCatalogCostsNoTokenAndNoNamespace` fails on it. |
| `TestALostCatalogIsExpectedToUndoOtherChangesThatAreNoVersions` | The same test has the dropped namespace. `TestACreationOnAFullStoreIsAcknowledgedOnlyOnceItWouldBeRestored` has the table. |
| `TestARestoreCountsOnlyTheEpochsWhoseLengthItKnows` | It expects the same, now without a note. |
| `TestARestoreCountsTheEpochsSinceItsBackupUntilTheyMayHaveBeenShorter` | It shortens the epochs through the log. Its last figure has gained 400 s, the true length of the 400 shorter epochs, which used to count for nothing. |
| `TestAChangeFromNoSettingsLeavesThePastUnknown` | It no longer checks that a failed note stops the change. `TestEpochsGetShorterOnlyOnceTheLogSaysSo` checks the rule that took its place. |

Checked by someone who did not write the change: stricter. What had only to be named, or was skipped, must now come back. Nothing tests any more that a restore at format 4 names the tokens that it loses, and the changelog says that it does not.
