# Two tests follow their pages

`test/guarantees` read only `docs/guarantees.md`, whose long lists of tests are now in `docs/reference/fault-tests.md`. It reads both, with the same pattern and the same minimum of 100 names.
It also demands a test in each promise's own section, and checks the Go tests that the README and the known issues name.

`TestTheDocumentedPolicyForEnginesIsTheBundledStores` reads `docs/reference/stores.md`, to which the policy has moved unchanged.

Checked by someone who did not write the change: the first is stricter, and the second as strict.
