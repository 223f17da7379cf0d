# A moment of damaged answers cost a delete its tombstones

**Found by** the test of the core under faults. While a store damaged its answers, a delete by version with `remove_keys=true` got 200 and had no tombstones. Consumers kept its keys, although every object was sound.

**Cause.** That parameter also meant "give up what can't be read", and both the search and the making of tombstones took any damage for a loss.

**Fix.** Both now ask one function. A missing object is given up as before. Damaged bytes give 503, since no number of tries tells a rotten object from a bad path to it. `accept_loss=true` says that a person has checked.

**Tests.** `a-moment-of-damaged-answers-costs-a-delete-its-tombstones`, `holds-a-keyed-tables-damaged-pack-can-be-given-up`.

**Cost.** To give up a keyed table's damaged pack takes one more parameter, which the refusal names.
