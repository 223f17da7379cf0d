# Deletes and restores that took or hid too much

An independent check lost rows in three ways that no test had tried: by a filter, by a repeated delete, and by a restore. None of these decisions rests on a measurement.

## Filters

`depot<>0421` was read as `< ">0421"`. Adding `<>` and quotes would have left `depot!=leeds and n>5`, `depot!=$UNSET` and `depot!=null`, each of which matches every row.
A SQL parser would accept much that the API can't express, and refuses `at<2026-01-02T03:04:05Z`. So the command lists what it takes: a known operator,
and then one plain word or one SQL string. The prompt is made from the filters as they are sent, not from what was typed.

## Repeats

A key belongs to a table, so it can't protect the table that takes the name. Keys kept by name would need a second index that outlives tables. The generation
already exists, and the holder already checks it. Both clients now describe the table first, which costs one read, and do the same for a retention rule.
The price is that a client's delete fails with `table_altered` if a column is renamed meanwhile, where it used to search again.

## What a restore has lost

| how to know of lost tables and changes | |
| --- | --- |
| compare with the catalog that is overwritten | It is usually gone. |
| a checkpoint after each change | It would save the change, but takes several PUTs, and a crash just before it is still silent. |
| a note before the change | It is never missing, but no table could be created while the store is down, and refused changes would be reported. |
| **a note after the change,** as drops have | It costs one PUT, and is missing if the store is down or the node dies at that moment. |

Since a note can be missing, retention does not depend on one: every rule is turned off until it is confirmed. That is a version of its own, or the next restore would find the rule on again.
That version took the number of a lost one, and so hid a lost drop. The restore's own checkpoint turned out to have had the same fault.

A manifest now counts as whole if it lacks only lookup indexes or runs of the dedup index. Nodes already rebuild both, so the restore names them and has no second way to do it.

## A refused `finish-upgrade`

The store must know of a format before it rises. Trusting an intact catalog over the note, as [first proposed](r2-2-rolling-upgrades.md), is wrong for one that was rolled back to before the rise.
So the note now names the view that was proposed. It is deleted if the proposal is refused, and a catalog that has that view or a later one, at the old format, refutes it.
If the outcome was never learnt and the catalog is lost, the restore takes the higher format and says so.
