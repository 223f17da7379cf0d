# The status page lost clicks, and hid what was busy

**How it showed.** In a browser, each refresh dropped the selection, the focus and one click in ten, because it replaced every line. The list had the 25 largest tables, so that it would stay still, and so could lack the busiest.

| option | verdict |
| --- | --- |
| Stop refreshing while the page is in use | A resting pointer would show a dead cluster as healthy. |
| A library that compares trees | The page has no build step. Moving a line still loses its focus. |
| **Update in place, by keys** | Chosen, in about 30 lines. Other lines move around one that is in use, and the order holds for 2 s under a moving pointer. |

**Refusals.** A token's eight lines went to whichever reasons came first, so a later flood was counted under *various*.

| option | verdict |
| --- | --- |
| Drop lines that are a minute old | A flood in that minute stays hidden. |
| Always replace the least frequent line | A thousand tokens that are refused once each would push out every other line. |
| **Replace it once the newcomer has twice its recent count** | Chosen. Keys without a line are counted in 256 slots, by their hashes. The flood's first few refusals stay under *various*. |

The first two options of each table were judged by reading, and not built. `test/browser` plays each case in Chromium.

**With 10,000 tables,** a status has 1.9 MB, and took 0.14 to 1 s on a busy machine. Once it took longer than its second, and the page showed no table. The list now gets 2.5 s, unless the node knows of a problem.
