# Store keys for engines

An analyst's store key opened every table and the packs, whatever their token allowed. Engines that write would have needed a key that writes, too.

## How an engine gets keys

| option | for | against |
| --- | --- | --- |
| sign each request on a node | a revoked token stops at once | Of the five engines only Spark and PyIceberg can, and every file costs a request to a node. |
| STS on Amazon, and nodes derive keys for the bundled store | no request to the bundled store | Two mechanisms, of which the one for Amazon would never run in a test. |
| **the bundled store answers `AssumeRole`** | The SDK's client, the session policy and the cache run in every test. | The store needs a small part of the policy language. |

The store keeps no sessions. The token spells out the policy and the expiry, and the secret is a MAC of it. The nodes' own key has no policy, so a signed GET in its handler took 13.2–13.9 µs against 12.9–14.6 µs before, with the same 65 allocations, in three alternating runs.
Without `--engine-role`, keys from any other store are thrown away: one that ignored the session policy would hand out all of a node's rights.

Keys cover `data/` and `iceberg/`, and not the whole table, whose dedup index and delete markers no reader of the API sees.
They last 30 minutes and are handed out for 15, which is more than the 10 for which a query can count on its files.

## Staging

The first plan was one staging prefix for each table. Then a token that may only append could list it, and replace the position deletes of an admin's `DELETE` before their commit. So each token has a folder.

DuckDB puts its position deletes beside the data files, so an `admin` token's keys may also put `…-deletes.parquet` there. Those files are not kept apart by token, but only a token that may delete rows anyway can write them.

Staged files go by age, unlike all else. Marks would have meant remembering names that engines choose, without a bound. The age is the listing's `Date` less `LastModified`, so a node with a wrong clock deletes nothing early.
A name with a character that XML cannot carry would have been listed wrongly and kept for ever, and on Amazon might have spoilt its whole page. Listings are now URL-encoded, and such a key is deleted by a request of its own.

## What we guessed wrong

- That `storage-credentials` would do for all. ClickHouse 26.9 reads only the load's `config`, so the keys are in both.
- That DuckDB 1.5 would take the store's address from the catalog's defaults. It went to Amazon. Only DuckDB is now told the address with its keys, since for the others it would override the user's own.
- That a 503 from STS is a passing failure. SeaweedFS answers so for good, and every load from PyIceberg would have failed on it. The bundled store now marks its answers, and any other means no keys.

Nothing here has run against Amazon's STS or S3.
