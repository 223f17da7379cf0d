# A restore needs damage to renew a generation

`holds-a-renewed-generation-admits-only-what-is-safe` needs a restore that may have lost a version. An unfinished delete used to be enough.
[A restore now relies on a whole log](../r5-restore-relies-on-the-log.md), knows that nothing was lost, and keeps the generation. So the case also loses the settings log, without which a restore can't rely on that. It demands the same answers.

Checked by someone who did not write the change: as strict for a renewed generation, since no demand has changed. The case no longer covers a restore with a whole log after an unfinished delete.
