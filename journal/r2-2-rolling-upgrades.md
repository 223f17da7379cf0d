# Rolling upgrades

Tags let an older build skip a new field, but that is not enough. Our code turns stored messages into plain
structs, so an older node that makes a checkpoint or adds a column would write them back without the field.
A cluster therefore has a format version, as Pebble's `FormatMajorVersion` is for one database.

## Where the version lives

It is in the view, and each member states there the newest format that it has. Raising it is a compare-and-swap of the
view, like a join. So an old node either joins first and blocks the rise, or finds it risen. A swap compares the view's
id, so none that was made under the old format lands after the rise. With a key of its own, both would need a second protocol.

That is not the whole answer, because a node that is out of the view still serves reads, creates tables and makes tokens.

| how to stop an old node that is no member | |
| --- | --- |
| check at start | It misses a node that was paused through the rise. |
| check at each heartbeat | For up to half a second after waking, the node reads and writes. |
| **one more comparison in every transaction** | Each format reached has a key, put with the view. A build requires that the key of the first format it lacks is absent. |

We chose the last. It is in the one function that sends transactions, so it also covers the commands and any call
added later. It adds no request, and a read stays a read. We did not measure the cost of the comparison.

A restore may have no catalog to ask, and a backup from before the upgrade, while the store holds newer manifests.
So the store gets an empty object, `formats/N`, *before* the rise. If the rise then fails, the only harm is that
a restore needs the newer release.

## Who raises it

| | going back | an old node that is down |
| --- | --- | --- |
| the last node to upgrade, at once | Impossible from the moment that the new release is everywhere, which is when its faults show. | Stopping the last old node in order to upgrade it already raises the format. |
| the same after a delay | Possible for a time that we would have to guess. | It is shut out if it is down for longer. |
| **the operator** (`finish-upgrade`) | Possible until they say. | They know how many nodes they run, and the view does not. |

The price is a step that can be forgotten. `status` says so in its first line, and two gauges differ until then.

## Fields that an older build does not know

- **Roots, records and manifests are refused.** A correct release never causes this. If a faulty one does, the table
  is unavailable on old nodes, which is better than a silent loss. Carrying the bytes along would not help: an older build that
  merges two files can't know what to do with a new field of either.
- **Views and members keep them.** A new release may have to announce something before the format rises.
- **Peers' messages skip them,** as the mesh skips unknown channels. The mesh's greeting no longer changes between
  releases, since nodes that can't greet each other would evict each other.

## The test

There is one release so far, so the test links a second with `-X table.rehearsal=next`. A build tag would keep that out of the
shipped code, but would compile nearly everything again. (It has since become the tag `rehearsal`.) This release has format 3, and then puts a field into every record
that the ordinary build does not know. Four nodes under 100 writes a second are upgraded one by one, with one going back. The last
old node is paused through the rise, and must exit when it wakes. The benchmark's checker judges every answer.

In the first run, on a busy machine, replacing a node delayed other writers by 31 to 44 ms, and the paused node by 1.9 s.
A third build, `hasty`, uses the field at once, and a second test requires that the same steps catch it.

Not tested: a new kind of peer message, a new field in a manifest on real processes, and a build that has dropped format 2.
The bundled catalog's and store's own files are outside this scheme.

## What an independent check found

It found no way to lose data, or for an old build to act after the version has risen. These are **not fixed yet**:

- `finish-upgrade` writes its note to the store before it swaps the view. If an old node joins in between, the command is refused but the note stays. The old release's `restore` then
  refuses wrongly, and the new release's raises the version without saying so. `restore` should trust an intact catalog over the note. (This one has been [fixed since](r3-1-deletes-and-restore.md#a-refused-finish-upgrade).)
- Tokens and Iceberg publications are JSON, and an old build ignores fields in them that it does not know.
- One root that a build cannot read fails the listing of all tables, not only that table.
- No test yet holds today's stored bytes fixed.
