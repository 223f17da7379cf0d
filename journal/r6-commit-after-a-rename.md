# A commit was refused because its table had been renamed

**Found by** a review of the promises.

**How it showed.** An INSERT or a DELETE got 404 if the table was renamed between its load and its commit.

**The cause.** A node looked the table up by name.

**The fix.** If no table has the name, a commit of rows goes to the one for which its files were staged. That must have had the name, and the token must have its rights under the new one too. A commit that was refused stays refused, by its mark.

**What is left.** Java's library loads the table once more before it commits, and gives up if the rename came before that. A micro-batch does not follow, since its repeat could land in the next table of that name.

**The tests.** `test_a_commit_follows_a_rename_once` and the two after it.
