# Deletes, drops and retention rules name their generation

Without `Turntable-Generation` they now get 428. The shared helpers (`harness.call`, `cluster.Do`, `readers/local.py`) send the header that the refusal shows, so most tests are unchanged.
A request that has the header with an empty value goes bare. These tests were about bare requests, and were ported:

- `late-bare-change-undoes-a-later-one` sends its late request with `BARE`, so that the helper does not send it anew. It is no longer expected to fail.
- `keyed-delete-repeats-after-a-drop` demanded 409 for the bare repeat, and now demands 428. The rows must stay as before.
- `repeated-delete-empties-the-next-table` and `repeats-land-again-after-4096-renames` repeat their delete twice, bare and with its first generation. Neither may remove a row.
- `frozen-repeat-of-delete-removes-new-rows`, `TestBareChangesThatLayInAFrozenNodeAreRefused` and the late drop in `late_test.go` send the generation. Without it they would pass for the 428 alone.
- `TestABareRepeatIsFoundInTheTableThatWasRenamed` demands 428 for the delete's bare repeat, and now also 422 for one with the present generation.
- Two tests of `httpapi` only add the header.

A second reading found each as strict. `repeated-delete-empties-the-next-table` has also lost an early exit.
