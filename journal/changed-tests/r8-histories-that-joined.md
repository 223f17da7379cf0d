# The histories that joined the cases

[Five histories](../r8-long-histories.md) were changed on their way in. A second reading compared each with its first form, and found its limits, loads and seeds the same.

- `holds-damage-sweep` harms one more kind of object, and `holds-ledger-history` excuses six kinds of finding where it excused eleven. Both are stricter.
- `holds-finders-history` **excuses one stall that it did not,** as an expected failure that [the known issues](../../docs/known-issues.md) list. A second member must have failed within 7 s of another's empty start, and writes must go on within 15 s of that fault's end. Any other finding beside it fails the case.
  Its default run is unchanged. Its options for a faulty foreign store and for stepped clocks are gone, and nothing here plays those with finders.
- The other two gained at most a stated spelling of keys.

The cases that joined as expected failures have only gained their headers, but for two that no longer take a warning in the manual for a fix. `python/tests/test_cluster.py` expects the code `row_forbidden` for the same refusal.
