# The twins' retry, and the trap

Both changes were read by someone who had not made them.

**`TestNoAnswerToADepotDependsOnAnothersRows` had been eased too far.** A write that is sent again after a lost answer is rightly a duplicate, so `58021e21` ignored `duplicate` after a retry.
But it did so in both twins, whichever had been retried. A retry in the table without Leeds then hid a `true` in the table with Leeds, which is the very leak that the test looks for: a name that York shares with Leeds.
Now only the twin that was retried is excused, and only for `true` where the other has `false`.

It is still a little looser than the manual. A 429 or a 503 means that the attempt never lands, so only a retry after no answer needs the excuse. The freight history judges that for depots' tokens (`duplicate-of-nothing`).

**The trap of `test/faults` is as strict.** `4d75c0ec` lets a test choose which swaps are caught, lets a closed `reply` send a swap on, and passes watches on.
`setTrap` catches the same swaps as before, none of its users closes a `reply`, and `deliver` still fails the test if a swap lands that must not. No limit, load or assertion has changed.
A node behind a trap can now watch the catalog, as real ones do. Before, that call failed.
