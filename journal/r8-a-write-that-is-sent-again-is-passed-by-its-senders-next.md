# A write that is sent again was passed by its sender's next

- **Found by** the test of [the search as a condition of the swap](r8-a-search-for-later-rows-is-a-condition-of-the-swap.md), which had brought it in.
- **It showed** after a promotion. Three Python writers that shared no key sent 1,800 writes again, and 273 got `later_row`, with their other keys' rows. Without the condition none did.
- **Cause.** Another sender's row outdated a write, but not the next in its bundle, which had first landed later. And the further tries of a bundle's writes went in any order. So a write's own successor became its later row. Of two from one version, the earlier often won.
- **Fix.** At its origin, such a write waits for those of its keys that came before it and had first landed no later, for at most 10 s. A bundle's writes take their places in the bundle's order. Only progress depends on this.

  | option | writes refused | keys of 300 with another row than before | on `s3` |
  | --- | --- | --- | --- |
  | No condition | 0 | 23 | 9 s |
  | The condition alone | 273 | 64 | not run |
  | Writes of one version go together, and places are taken after parsing | 9 | 68 | 41 s |
  | **One at a time for each key, in the bundle's order** | 0 | 8 | 85 s |
  | The holder lands a hold's writes by rank | Not built: a write's pack may still reach it after its successor's. | | |

  Writes that had landed in one version have no order that a receipt records, so the third column need not be 0.
- **Tests.** `a-write-that-is-sent-again-is-passed-by-its-senders-next`, `TestAWriteThatIsSentAgainWaitsOnlyForEarlierOnesOfItsKeys`.
- **Cost.** The last column, from single runs on a busy machine, for 600 writes of each sender with six in a row to a key. Writes of different keys don't wait for each other.
  Writes of one key can still pass each other if they go through different nodes, or once their wait is over.
