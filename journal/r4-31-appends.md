# An engine's append got a conflict

**How it showed.** An INSERT got 409 if the table was altered while a node worked on it, and a PyIceberg job that kept its table got one for every append after 16 minutes.

**The cause.** The node passed on the holder's word that the table had been altered, and compared every commit with its view, which lapses.

**The fix.** After an alteration the node reads the table and the commit again, up to 20 times. An append whose view has lapsed, or whose parent is another, takes the staged files of its snapshot without one.
The view's age used to keep a late repeat from landing twice, and [the marks of tries](r4-31-refusals.md) now do. A commit that only changes rows is no longer held to the id of a schema. It costs nothing.

**The tests.** `TestAViewLapsesBeforeItsFilesGo`, `test_a_commit_for_older_columns_lands`, and the cases `append-beside-an-alter-gets-a-conflict` and `append-onto-an-old-view-gets-a-conflict`.

**The attack.** By reading, an append can still be refused only if its table has been renamed, dropped, replaced or restored since its load.
