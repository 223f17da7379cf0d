# Senders that send again at once replace each other's newer rows

- **Found by** the test of the fix in [requests that are sent again](r8-requests-that-are-sent-again-keep-their-order.md).
- **It shows** after a promotion, in a keyed table without `newest_by`, with new writes held back as the manual said. Four senders left 14 of 60 keys with an older row, and eight with random keys 5 of 299. One after the other, the four left none.
- **Cause.** The look for a later row is no condition of the swap. Another sender's repeat lands in between just as a new write can.
- **Fixed** by [making the look a condition](r8-a-search-for-later-rows-is-a-condition-of-the-swap.md). That is the third of these first ideas, with a hold added:

  | option | what stands against it |
  | --- | --- |
  | A node lets one write of a key be under way at a time | It does nothing for senders on other nodes. |
  | A turn for each table in the catalog | The nodes go one by one for each wave, and a paused one still lands late. |
  | The holder refuses a write behind any later one since its look | Only the sender that is furthest ahead gets on. |
  | The entry has its keys' digests and the version of its look, and stays out of the lanes | The likeliest. No replay judges it. A holder keeps the digests of such writes as it lands them, and asks for a new look if one collides or it lacks some. It changes the holder and its messages. |

- **Test.** `senders-that-send-again-at-once-replace-each-others-newer-rows`.
