# Why the catalog grew, and what it sent

## The problem

[On twelve machines](r7-where-the-time-goes.md) the catalog went from 264 MiB to 1.7 GiB in eleven minutes, until swaps could not keep up. Its leader sent 115 MB a second, with no reader in the load. Neither cause was known.

## The bytes

Every node received 5.1 to 8.9 GB from the catalog, whatever its role. Nine of them stored only 500 to 700 packs in the whole run, where the two uploaders stored 82,000 and 112,000.
A node that stores one pack with a stamp watches the catalog for a minute afterwards, and the watch had every record. So there were twelve watchers of 7 MB a second.
From format 7 on the watch leaves the records out: see [a key for each swap](r7-a-key-for-each-swap.md).

## The growth

It was steady, at about 2 MB a second, from the first minute. We read etcd's code:

- It answers a request for a compaction at once, and puts the work into a queue.
- Each compaction passes over every key, however few it frees: a thousand at a time, with a commit and a pause of 10 ms after each thousand. Half a million keys take over 5 s in pauses alone.

Above 256 MiB the nodes asked for one every 5 s, each for the next 5 s of history. Once a pass takes longer than that, the queue grows, garbage stays for longer, and each pass has more to go over.
The members' logs agree: all three were in the middle of a compaction when they were stopped, almost four minutes after the load had ended. We have no direct count of the queue.

## The change

- **A node waits for its compaction to end** (etcd's `Physical`), so at most one is queued, and it frees all the garbage that has come meanwhile.
- **It goes by garbage and quota.** A compaction comes when the catalog has doubled, or after two minutes. From an eighth of the quota on, a quarter of garbage is enough, and from half of it none is needed.
- **The room that shortens quiet tails is the least size of the last minute or two.** With rarer compactions the size itself saws between one and two times that, and thousands of tables would have taken their checkpoints at each tooth.

`test/catalogload -aged -gap 8ms -format 6`, with both rules side by side on 16 cores each, for 45 s. The host was busy, and all twelve nodes still shared one process, so only the pairs mean anything.

| a commit, p50 / p99 in ms | first run | second | third |
| --- | --- | --- | --- |
| every 5 s above 256 MiB | 230 / 2,397 | 40 / 1,974 | 25 / 3,746 |
| by garbage, one at a time | 90 / 1,434 | 20 / 604 | 17 / 2,021 |

That flatters the new rule: the garbage of ageing had raised the size that must double, so those runs may have had no compaction at all. They are too short to show the growth.
On the twelve machines, with this and a key for each swap, the catalog's size in use sawed between 410 and 790 MiB after ten minutes, with a compaction every 40 to 50 s.

## What we did not do

**Shorter quiet tails** were the plan, to leave etcd fewer keys. They cost three PUTs for each extra checkpoint, and the bill is over its target already. Folds join a quiet table's records into a few keys instead.
Tails still shorten by themselves once the catalog keeps 300 MiB.
