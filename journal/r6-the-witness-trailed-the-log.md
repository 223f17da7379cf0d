# A disk from a member's last moment passed for current

**Found by** a review of [the journal](r4-30-catalog-member-rolled-back-in-place.md).

**The cause.** The witness was told of the log's end every 5 ms, since etcd has no hook between writing an entry and confirming it.

**The fix.** A confirmation has to leave through a socket, and the listeners of both ports are ours. etcd sends to a member on a connection which that member has dialled. So each write to an accepted connection first updates the witness.

**The test** is `TestAQuorumsWitnessesKnowOfAWriteBeforeItIsAcknowledged`, which turns the timer off.

**The cost.** With several members, one small read of the log for each write to a socket, and one write to memory if the log has grown.

**What is left.** While another member has yet to connect, etcd dials it instead, and only the timer covers those messages.

**Your own etcd, and `--trust-disk`.** A client has no say in who votes, and the flag is the operator's word that the disk is current. So no fix is possible there.
The nodes notice the outcome as they do any catalog that has gone back: they replay it or refuse it (`bumped-catalog-snapshot-is-not-noticed`).
