# Twice the load for a minute

**Who found it.** A new fault test, `TestTwiceTheLoadForAMinuteIsExpectedToPassLate`. It takes six minutes, so it runs only with `-overload`. A store of 256 KiB a second bounds the cluster, and depots repeat each write until it lands.

## Fixed: the gate let a whole backlog in

**How it showed.** On a store that throttles, at 500 writes a second, one node had 6,200 writes in progress and made packs of 4 MiB. Their depots had left before they landed.

**The causes.** An excess counted as a new burst after one second without a refusal, and clients that obey `Retry-After` make such pauses. Also, one large pack's writes counted as the node's rate, and so let more in.

**The fix.** A node remembers an overload for half as long as it has lasted, up to 9 s. While the store throttles, it goes by its average rate.
The tests are `TestRefusedClientsThatComeBackFromARestAreNoNewBurst` and `TestABunchFromAThrottledStoreLetsNoLargerOneIn`.

| one run each | before | with the first of the two |
| --- | --- | --- |
| writes landed a second, from 30 to 60 s | 58 | 236 |

**What it costs.** For up to 9 s after a long overload, a burst gets 429 at once.

## Still open

No node is evicted and no promise of safety breaks, but neither case passes in time.

**On a store that throttles,** the backlog had gone after about 110 s, where 135 are allowed. But the checkpoints that were owed then closed the store for tens of seconds, since it takes a file of any size and runs up a debt.
Writes waited up to 48 s, and the p99 of a refusal was 3.2 s on a crowded machine. Data files would have to be uploaded in paced parts, and S3's least part is 5 MiB. That was not tried.

**On a narrow link, the cluster does not recover.** 183 of 24,288 writes were acknowledged. Copies and second uploaders put 8 MB in flight within 4 s. From then on each pack shares the link with so many late requests that it times out, and its bytes are wasted.

| what failed | why |
| --- | --- |
| No copies for 10 s once most packs in flight are a second old | It comes too late. The 8 MB are from that run. |
| No copy beyond the bytes that the store has taken in the last second | Second uploaders and the version log still sent three to four times what the link takes, and it collapsed as before. Four tests of hedging failed too. |

A fix needs one window of bytes for the cluster's packs, second uploads, log and retries together.
