# A loader's note in a snapshot's summary was acknowledged and dropped

**How it showed.** A loader that notes its progress in the summary, as Iceberg's sink for Kafka Connect does, did not find the note after a restart, and loaded its batch twice.

**The cause.** Summaries are not kept, and only the keys of Spark's and Flink's streaming sinks were refused.

**The fix.** A commit gets 400 for any key but those that engines add by themselves. It costs the commits that have snapshot properties of their own, even harmless ones, and an untried engine may need its keys added to the list.

**The tests.** `TestCommitsThatCannotBeRebased`, and the case `loader-that-checks-its-summary-doubles-rows`.

**The attack.** By reading, a loader could still hide a note under a key that engines set by themselves, such as `app-name`. None that we know of does.
