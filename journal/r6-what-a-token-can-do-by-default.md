# What harm the defaults of tokens and store keys can do

A review listed these. Each was examined for a lost write, or a row that reaches the wrong token.

| default | what was found |
| --- | --- |
| A token without a producer numbers writes as anyone. | It can make another's write get 422, but no write is lost in silence, and a high number blocks no lower one. A bound token's keys are out of its reach (`holds-a-writer-whose-number-another-has-taken-is-told-so`). To give a producer to its first token would refuse a depot's retry under its next token, which looks just the same. |
| A token has its right on whichever table has the name. | Only an admin of both names can put a table there, and that is how a table is replaced under its readers. The table that leaves the name did show new rows, [which is fixed](r6-store-keys-followed-a-published-table.md). |
| A token without `--tables` sees all tables' columns, and any reader can take an unused name of a group. | Neither shows a row or loses a write. Not tested here. |
| A revoked token's descendants go on. | That is how an admin's token is rotated. `--made revoke` [ends them](r6-long-successions-of-tokens.md). |
| A restore undoes a revocation that got `revocation_not_noted`. | That answer is a 504, and no acknowledgment. With the catalog lost and the store never told, nothing has it. |
| Store keys show deleted rows and dropped columns until erasure. | A store serves whole files. The same token may read deleted rows in earlier versions anyway. To hide a dropped column from a token that is made later, every file would have to be rewritten at the drop. That was not built. |
| On other stores, keys outlive their token by 30 minutes. | STS has no call that ends a session. A limited token's keys now open only the files whose names it was told while it had the right. Those of a token for all tables can still follow a published table. |
| The bundled store speaks plain HTTP, and a request can be replayed for a day. | Whoever overhears it has the rows already, whatever the window. Only TLS helps, which needs a certificate that every engine trusts, so it can't be a default. Not tested here. |
| Lasting keys for engines read all tables, and change each other's staged files. | All their holders are one signer to the store, so nothing tells them apart. No token is ever given them, and the keys that tokens get have a folder each. |
