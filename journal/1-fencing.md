# Fencing: one comparison for everyone

**Problem.** A swap must be refused, atomically, if its holder has been evicted or if any file's uploader has lost the
right to commit it. With shared turns one swap can hold files from all 48 nodes, or all 192.

| option | comparisons in a swap | verdict |
| --- | --- | --- |
| A key for each member, held by an etcd lease | one for each uploader | Passes etcd's limit of 128 at 192 nodes. Leases last at least 2 s, are all renewed by a change of leader, and have been revoked by a leader with a slow disk. |
| A key for each member, deleted by its peers | one for each uploader | The same limit, and it says nothing about a joiner whom the holder has not asked. |
| **One view, and the swap names its number** | one | Chosen. |

These were compared on paper: the limit alone rules the first two out.

The holder checks in its own memory that it has every acknowledgment in view N and that every uploader is in view N.
The catalog then checks that N is still the view. That one comparison covers the holder's fence, every uploader's fence
and the joiner. The number has a key of its own, so a swap compares 8 bytes and not a list of members.

**What it costs.** Any change of view refuses every swap in flight, on all tables, even when the node that left had
nothing to do with them. Each is sent again one read later. Views change a few times a day, so we accept that; it would be
wrong for a cluster whose members came and went every second. Joins also queue, since each is a compare-and-swap of the view.

## Unknown outcomes

A swap that timed out may still land. We first planned a separate "cancel" transaction that would move the head and then
look. It is not needed. Every condition of a swap, once false, is false for ever: views, heads and epochs only advance.
So the holder keeps the turn and **sends the very same swap again** until one copy gets an answer. If that copy lands, the
others cannot. If it is refused, so is every other from then on, and a read shows whether an earlier one had landed.

A node that finds itself fenced settles its writes the same way: none can land any more, so one read turns each into a
certain 200 or a certain 503. Only a node that cannot reach the catalog either has to answer 504.

## The right to commit a file

Clean-up needs to know that a file can never be committed, for live uploaders too, and without a clock. Objects are named
by *epoch*, a counter in the catalog, and the swap compares it with `<` against its oldest file's. Putting the epoch in the
view would have saved a comparison, but then every advance, twice a minute, would refuse swaps on a healthy cluster.
See [clean-up](4-clean-up.md).
