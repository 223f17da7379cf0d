# The cut tests crowd each other again

`make test-cuts` [has a cluster for every three cores](r7-the-cut-tests-take-turns.md), since it stalled writers for 15 to 25 s with one for every core. It stays so, for the merge tier.

`make test-cuts-crowded` is its first form, and part of `make release`. A test in which other writers wait for over 15 s counts as an expected failure there, after all its other checks. Any other finding fails it.

A second reading found `make test-cuts` unchanged, and only stalls excused in the crowded form. A write that never lands still fails it.
