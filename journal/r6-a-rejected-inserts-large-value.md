# A rejected insert's large value is not found (open)

**Found by** the independent test of the doors. After the table is mended, an update of such a row is a reject again, since rejects are searched only for keys that have a row.

**The attempt, which was undone.** Keys without a row were searched too, and the case held. But a key may lack a row because that was deleted over HTTP, or has expired.
After a rejected insert, an update of the large value and such a delete, a placeholder got the insert's old value, where today it is a reject. A whole fix must know that no event of the key has landed since.

**The test.** `real-debezium-mended-row-lacks-the-value-of-its-rejected-insert` is expected to fail.
