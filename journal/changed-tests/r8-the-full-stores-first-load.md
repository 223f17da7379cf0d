# The full store has its first load again

`d48789c0` cut the load of `writes-take-the-room-that-a-full-stores-checkpoints-need` from 500 writes to 100, doubled the time for them, and wanted 30 writes afterwards in place of 200. `efeec6d8` then tripled its epochs, after it had failed 6 of 15 runs.

- The case has the 500 writes within 60 s and the 200 afterwards again. It keeps the epochs of 3 s, and held.
- `a-store-that-is-full-and-slow-stays-full` is the whole first form, with epochs of 1 s. It is expected to fail only for old packs that stay. It held at a load average of 70, and had failed at 190 to 390.
- Both now look for missing writes first, so that the known bug can't hide a loss.

The bug is not fixed. The nodes' wait for checkpoints [counts epochs](../r7-ballast.md), and has a bound so that one stuck table can't stop all writes. A fix must tell slow checkpoints from stuck ones.

A second reading compared it with the form before `d48789c0`. The second case has all its numbers, and the first differs only in its epochs and in the waits that go with them.
