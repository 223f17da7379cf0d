# Can a write that got 503 land?

## The problem

One mixed history (`repeats` 9401) had [a write that landed with no recorded attempt that could have](r5-third-check.md#after-the-last-fixes). Its record was not kept.
Either the record had a gap, or a refused write had landed. We tested the first and audited the second. **The gap is real and fits that run. The audit found two other faults, which don't fit it, and both are fixed.**

## The gap

The case `mixed-history-checker-notes-every-attempt` runs the history's own unnamed writers, and holds the store from 0.5 s before the load's end until 2 s after it. There is no rollback.

| clients | five runs |
| --- | --- |
| before `e2136dd8` | All failed: 12 to 14 of about 180 writes landed with no recorded attempt. |
| since | All held. |

The judge reports such a write just as it did in 9401. A first version of the case paused one node, as 9401 had. It showed the gap in only two runs of three, and this one shows it every time.

## The audit

A write is *in a lane* from when its description goes to an uploader, unless that uploader says that it left it out.

| where a refusal is made | why the write can't land |
| --- | --- |
| the door, admission, a draining or isolated node | It has not been uploaded. |
| a failed or abandoned upload, as at a fence | In a lane it is `unknown`. Otherwise no pack describes it, and it was never forwarded. |
| the first uploader left it out | Only the first copy of a request may ride, and only that copy's answer says so. |
| the store turned down all its packs | Each attempt at each PUT got a definite refusal. With pack stores that is never claimed. |
| a second uploader | It gets no description, and its answer does not take the write out of the lane. |
| a deadline, a full tail, a fence or a closed epoch | In a lane it is `unknown`. Otherwise it was never exposed, or a copy of the table that was checked since shows that it has not landed. **But see below.** |
| an altered table, after which the door sends the rows again | In a lane the answer waits for the alteration's stamp. **Outside, see below.** |
| a node that stops, or starts afresh after a restore | All its attempts are `unknown`. |

Both faults concern only a write outside a lane, and a node that lives through a rollback.

1. **A holder that slept landed a refused write.** The origin is fenced, finds that its write has not landed, answers 503, and crashes. The catalog goes back to before the fence. The holder wakes with the write in its socket, its queue or a swap, and lands it.
   A closed epoch or an alteration can be forgotten in the same way.
2. **An origin that slept refused a write that a restore could bring back.** The write lands, the catalog forgets that, and the origin wakes to find it absent. The old history's stamp is stored late, and the catalog is lost before the store has the new history's fork.

| option for the first | why not, or why |
| --- | --- |
| Hold each refusal back for a stamp. | A fence and an epoch are no swaps, and have none. A node that has lost the store could then refuse nothing. |
| Answer `unknown` after any forward. | Clients would be unsure after every fence, although a rollback is rare. |
| **A new history drops all that was forwarded before it.** | Chosen (`commit/history.go`). Origins that still wait forward again. It costs nothing until a history begins. |

For the second, an attempt that outlives a history now counts as being in a lane.

In 9401 neither is likely. The first needs a live origin to be fenced, or an epoch to close on its write, in the second before the crash, while the holder sleeps. The second needs two losses of the catalog within about half a second.
We showed them only on the state machines: `TestAHolderThatSleptThroughARollbackLandsNothingFromBeforeIt` and `TestAnAttemptFromBeforeARollbackIsNotCalledNotWritten` failed before the fixes.

## The sweep

`TestSeedsWithUnnamedWritesAndRollbacksInARow` sends each write once, and has up to four rollbacks in a row. In 10,000 runs 854,236 attempts were refused and 102,714 versions forgotten, and no refused attempt landed.
No node sleeps through the simulator's rollbacks, so it could not have found those two faults.

## Two smaller answers

- A stream's `Superseded` tells of its next generation's write, and outside a lane did not wait for that write's stamp. It now does, as `NameReused` does.
  Our first fix was wrong, as seven of 10,000 seeds with Kafka producers showed. An answer that got no stamp kept the other write's version, and the door acknowledged the batch with it.
- A delete could take a placeholder that an earlier one had asked for, and so get a time from before it was sent. A placeholder now has the digest of its delete's name, and no other takes it.
  Comparing the times would have needed the uploader's clock to agree with the holder's.
