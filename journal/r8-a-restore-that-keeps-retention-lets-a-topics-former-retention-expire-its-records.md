# `--keep-retention` let a topic's former retention expire its records

**Found by** the test of the operator's tools. The settings log had lost a raise of `retention.ms`. The restore printed the table's rule of seven days, and the nodes replaced that by the topic's 5 s.

**The cause.** The restore judged only the table's rule, while nodes go by the topic's setting.

**The fix.** If the two differ, the rule is turned off until it is confirmed, even with `--keep-retention`. That covers a promotion too, whose settings log is a moment older than its tables.

**The test** is `a-restore-that-keeps-retention-lets-a-topics-former-retention-expire-its-records`.
