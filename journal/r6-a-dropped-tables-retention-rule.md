# A restore advised a dropped table's retention rule for its successor

**Found by** the independent test of the operator's tools.

**How it showed.** A table with a short rule was dropped, and its name was used again. The `turntable retain` command that a restore printed made the new table's rows expire.

**The cause.** The command goes by name, and was printed for dropped tables too.

**The fix.** A dropped table's rule is described, with no command. It costs nothing.

**The tests.** The case `restore-advises-a-dropped-tables-rule-for-its-successor`.
