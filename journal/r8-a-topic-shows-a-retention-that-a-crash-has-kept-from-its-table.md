# A topic showed a retention that its table did not have

**Found by** the independent record of clients; the same after a restore was known.

**How it showed.** A node died between storing `retention.ms` and giving the table its rule. Kafka's tools showed the setting, nothing expired, and a tool that compares first never sent it again.

**The cause.** Only an expiry mends a rule that differs, and a table without a rule has none.

**The fix.** DescribeConfigs shows no `retention.ms` while the table has no rule, so the unanswered request has simply not landed, and its repeat lands it. To finish it in the background would also have turned on what a restore has turned off. A change of `cleanup.policy` no longer turns on a rule that is off, since its sender has not been shown it.

**The test** is `a-topic-shows-a-retention-that-a-crash-has-kept-from-its-table`, and `TestManagedTopicsOutliveTheCatalog` for the restore.

**The cost.** One read of the catalog to describe or change a topic that has a retention.
