# An earlier version showed NULL for a column that was renamed since

**How it showed.** `turntable read --version V --format table` printed `remark NULL` for a row that had `note = 'fragile'`.

**The cause.** The command took its header from the table as it is now, and printed a missing field as NULL.

**The fix.** It takes the names from the first row. It costs nothing.

**The tests.** The case `old-version-shows-null-for-a-renamed-column`.

**The attack.** A first row with a null keeps all its columns in the header. Nothing else was tried.
