# A member's commit after a restore takes a new connection

`TestGroupsOutliveTheCatalogAndTheirLogStaysShort` ended with a member's commit on a connection that was older than the group's new coordinator, and other than that of its last commit.
[Such a commit may be a late one](../r7-late-commits-across-coordinators.md), so the node now hangs up, and a client sends it again on a new connection. The test sends it on a new one, and still demands that it lands. Nothing else has changed.

A second reading agrees. Groups of Java and librdkafka consumers also went through five rolling restarts, from 4b71e2c3 to format 7, and lost no commit.
