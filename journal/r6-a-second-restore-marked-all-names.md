# After two restores, every table refused new producers

**Who found it.** An independent test of the operator's tools.

**The cause.** The first restore raised the generation of a table that had never been altered, and whose history was trimmed. The second asked for that table's former names, which no checkpoint had yet noted, and so marked all names.

**The fix.** A table that was at generation 0 where its history starts has had no earlier name. A part of the history that is damaged no longer counts as searched.

**The test** is `a-second-restore-refuses-every-new-producer`. It costs nothing.
