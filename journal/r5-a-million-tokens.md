# A million tokens

## The problem

A token was two keys in the catalog, of about 400 bytes together, and one request. Tokens were refused at 250,143, when etcd had 1.9 GiB. A million would have taken
183 MiB of each node and 3.5 s of its CPU at every start, and made a snapshot of 403 MB in [the settings log](r5-settings-log.md).

The least that a node can keep of a token is a hash and its names: about 40 bytes.

## Options

Only the last was built.

| option | why, or why not |
| --- | --- |
| The same two keys, a thousand tokens to a transaction | etcd allows 128 comparisons, and a million tokens would still fill the catalog's 512 MiB. |
| Tokens that carry their own rights under an HMAC | They would end with the secret, and names and lists need a record anyway. |
| Read a token at its first use | A catalog call in front of a write, and 300,000 of them when a zone fails. |
| **One record for each array, which never changes** | The catalog has 1,000 keys, and a node keeps the stored form as it is. |

A secret names its batch and its index there, so a node needs no table of hashes. Half of the SHA-256 is kept, which is enough for a secret of 200 random bits.
Single tokens keep their keys, since format 4 needs them, and as batches of one they would all conflict.

## Rules that were not obvious

- **The catalog has no key for a batch's names.** A node looks in its own copy. A batch then lands only if no token has changed since, and a single token only if no batch was made since.
  So batches land one at a time, and an unbroken stream of other changes gets one a 429 after 5 s.
- **A revocation is a tombstone beside the record.** Rewriting the record would put 40 KB in the log for each, and an unsigned log, which may only take away, could not carry it.
  So a restore takes tombstones from any log, and lets none remove one.
- **A batch turns the page,** or nodes would read it again with every later change.
- **A restore mends the page's number.** An unsigned snapshot with a later page removed it, and nodes would then have seen no token until the next change.
- **A stolen admin's batches are removed whole,** since all tokens of one have the same maker.

## Figures

Single runs on a shared machine, at a load average near 140 on 32 cores. `go test ./test/operating -run ThousandsOfTokens -v -token-batches N` makes N thousand.

| | |
| --- | --- |
| a million tokens in memory, each with a name of 14 characters and a producer of 9 | 45 MiB |
| decoding them | 86 ms |
| making 40,000 through three nodes, four arrays at once, with scattered names | 0.8 s |
| listing those in pages | 0.4 s |

One more run made a million such tokens by HTTP, eight arrays at once. Three nodes, the catalog, the store and the client shared two cores of that machine, with no added latency.

| | with one token | with a million |
| --- | --- | --- |
| making them | | 44 s |
| the peak memory of a node and of the catalog meanwhile | | 230 and 918 MiB |
| a killed node is ready again, three times | 0.46, 0.49, 0.47 s | 0.49, 0.53, 0.48 s |
| it accepts a token | 0.19, 0.20, 0.20 s | 0.43, 0.50, 0.44 s |
| its peak memory by then, garbage included | 63 MiB | 151 to 154 MiB |
| a revocation holds on all nodes | | 0.8 s |
| a page of 1,000; the whole list | | 11 ms; 1.6 s |
| a backup | | 41 MB |
| a restore from the store alone | | 8.3 s |

After it, one token of each array was tried. All worked but the revoked one.

## What is left

A node is ready without its tokens, but a request with one waits until the node has fetched them all. Looking for a batch's names reads every other batch whose names overlap.
A batch keeps its room until its last token has ended.
