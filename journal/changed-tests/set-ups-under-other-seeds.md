# Three set-ups of the simulator that missed their mark under other seeds

Any change of timing gives every seed another run, so these would have failed sooner or later. Their seeds, limits and expectations are unchanged. In none was a write lost or an answer wrong.

| test | what went wrong | the change | failures before | after |
| --- | --- | --- | --- | --- |
| `TestACrawlingCatalogHidesNoFailedNode` | It named the holder 6 s before the fault. If that had given up its turns meanwhile, no write waited for it, and such a node is evicted at leisure. | It names the holder at the fault. | 18 of 300 | 0 of 600 |
| `05-reply-lost-and-retried-elsewhere` | The opening of a lane had the swap refused, and the script then lost every reply while it waited for a landing. | Two writes open the lanes first. So with shared turns the write may now ride in a lane, and it is no longer its table's first. | 3 of 600 | 0 of 5,000 |
| `25-origins-agree-on-each-groups-uploader` | The seed dealt the tables to groups. Some deals were on the edge of a second split, which then came in the second that was counted. Others left a group without a write until then. | The tables are spread evenly. So uneven deals are no longer covered here. | 3 of 50 | 0 of 200 |

Evicting a node that no write waits for as quickly as a holder would have mended the first too. It was not done, since on a crawling catalog [healthy nodes can look like that](../r5-slow-catalog.md#waiting).

Checked by someone who did not write the change: the first is as strict, and now always hits the holder. The other two demand the same, of **narrower** runs: no table's first write, and no uneven deal. The drawn scripts still play both, without these two scripts' counts.

The third had waits of 5 and 12 s for that count, and now has 4 and 10. Spread evenly, its 800 writes a second put the busier uploader within a few percent of the load at which it splits, under every seed.
Once uploaders split only on a load that lasts, 5 of 50 seeds split during the counted second. **Its load is therefore 1,000 now,** at which both splits are due at once. Its waits and expectations are the same.
Two of 300 seeds (174 and 233) still open a lane in its last two seconds. That was not traced.

That change was checked too, by someone who did not write it. A split that is due is no fault, so the script was wrong to count one. It now has a heavier load under the same limits, but **nothing covers a load at the very point of splitting**.
