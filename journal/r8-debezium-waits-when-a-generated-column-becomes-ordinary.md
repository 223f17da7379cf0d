# Debezium's events wait when a generated column becomes an ordinary one

**Found** by the test of [the fix for names that pass to another column](r8-a-name-passed-to-another-column-inside-a-batch.md). It is open.

**The cause.** Postgres 15 logs no generated column. After `DROP EXPRESSION` its field appears in front of the later ones, which so move towards the end. That looks just like a rename and a new column of the old name.

**Why it stays.** Only the table's own order of columns could tell the two apart, and a wrong guess would put values into the wrong column. The wait loses nothing, and a restart of Connect ends it, as the refusal says.

**The test** is `real-debezium-waits-when-a-generated-column-becomes-ordinary`.
