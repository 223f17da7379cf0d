# A 404 settles a change that waits in a node

**The problem.** A rename waited in a node whose link was cut, and its sender gave up. The rename back got 404, and then the first one landed (`a-waiting-rename-lands-after-the-rename-back`).
A request waits for earlier changes by their intents, which are kept under a table's id. One that finds no table has no id to ask about.

| option | verdict |
| --- | --- |
| Keep intents by name too, and wait for them | It needs new keys and their clean-up. An undrop's intent that a killed node has left could never be ended, since a dropped table takes no version. |
| Have the 404 write the name's `released/` key, which the swap compares already | 256 keys serve all names, so each 404 would refuse other tables' creations. |
| **Have the swap compare the key that the 404 writes already** | Chosen. It is one more comparison, stores nothing, and needs no wait. |

That covers renames and undrops, which give a table the name. A waiting drop gives none. So an undrop that finds no dropped table first makes a request about the live one, which changes nothing, and waits for its intents like any other.

A holder of the previous release does not make the comparison, so the fault can show until the upgrade is over.
