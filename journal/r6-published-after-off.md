# A restore kept a table published after --off

**Found by** the independent test of the operator's tools.

**How it showed.** The nodes stopped just after `publish --off`, and the catalog was restored. The hint and the metadata stayed for good.

**The cause.** Nodes look only at tables with a pointer, and a restore set that only for a table with a rule.

**The fix.** It sets one for any table that has published metadata in the store.

**The tests.** The case `a-restore-keeps-a-table-published-after-off`.
