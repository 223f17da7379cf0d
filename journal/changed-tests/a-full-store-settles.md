# A full store takes a settlement

`a-full-disk-never-erases-a-keyed-tables-deleted-rows` needs a removal that is unsettled when the store fills. It looked for that 2 s after the first refused write.
By then the removal is settled unless the bug is there, so the case could not be played after the fix. It now looks at once. Its load, its deadline and what it demands are the same.
