# A restore needs damage to renew a generation

`holds-a-renewed-generation-admits-only-what-is-safe` needs a restore that may have lost a version. An unfinished delete used to be enough.
[A restore now relies on a whole log](../r5-restore-relies-on-the-log.md), knows that nothing was lost, and keeps the generation. So the case also loses the settings log, without which a restore can't rely on that. It demands the same answers.

Checked: not yet
