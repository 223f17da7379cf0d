# A catalog member that copied an idle catalog never began to serve

**How it showed.** Three members had taken 108,000 changes, and then none. One was emptied and started again. It copied the leader's database, and for the next minute only logged
`failed to publish local member to cluster through raft` with `too many requests`, as fast as it could. A running member that had been sent such a copy refused every change in the same words.
Nothing was lost or answered wrongly, and any change through another member ends the state. So it shows while no node runs, as when a member is replaced during maintenance.

**The cause** is in etcd 3.7.5, and is older than [our own peer port](r4-33-catalog-handshakes.md). It refuses changes while more than 5,000 committed entries are not applied, and does not count those in a copy as applied until one more has followed.

**The fix.** A member that is so far behind, and has applied nothing for a second, [has another member commit an empty entry](../internal/local/etcd/nudge.go).

**The cost.** While a member's disk stalls under load, it adds up to one empty entry a second through each of the others.

**The test.** `TestAMemberThatCopiedAnIdleCatalogTakesChanges`.
