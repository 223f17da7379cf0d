# A token that is confined to its own name lost a write to another's

- **Found by** the test of the fix in [names across tokens](r8-a-write-keeps-its-name-across-tokens.md). 57518ada did not have it.
- **It showed** with `--where _turntable_writer=york`. York sent a body that another token had sent under the same name. It was told `duplicate: true`, and got no row.
- **Cause.** A twin counts if it has the same body, because the rows are then the token's own. But the node fills that column, so the same body is another writer's rows.
- **Fix.** Such a token looks for no twins. Others still find its series, as they find a bound token's.
- **Test.** `a-token-confined-to-its-own-name-loses-a-write-to-anothers`.
- **Cost.** A write that a token without that limit has landed lands again if such a token repeats it, as at 57518ada.
