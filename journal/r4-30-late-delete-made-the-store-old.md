# A delete that outlasted its marker had a sound store refused

**How it showed.** By reading, and then in a test. A delete's node is paused for over 22 minutes after it has stored the marker and its spare, and garbage collection takes both. The delete then lands.
Another store than the bundled one was refused for good, since it then took no rollback marker either. So was the bundled one, if it or a node restarted before the next marker.

**The cause.** [Swaps had begun to list a delete's marker](r4-30-store-snapshot-behind-a-late-swap.md). Every other listed object's epoch is open when it lands, but a removal takes its epoch when it is sent.

**The fix.** A swap does not list a marker that is 34 epochs old. None is collected before it is 45.

**The cost.** A snapshot that lacks only such a delete's objects is not told by them. It lacks the recorded rollback marker too, unless none could be recorded for 17 minutes.

**The test.** `TestADeleteThatHasOutlastedItsMarkerDoesNotMakeTheStoreOld`.

**The attack** was by reading, for a marker that is collected while it is listed, and for other objects that the rule might leave out. It found nothing.
