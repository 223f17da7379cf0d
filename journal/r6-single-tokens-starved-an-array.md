# Single tokens starved an array

**Who found it.** The independent test of known stalls. Beside 100 single tokens a second, on a catalog 50 ms away, an array got 429 for over 30 s.

**The cause.** An array was refused if any token had changed since its node looked for the names.

**The fix.** Only a new token refuses it now. It then leaves a key that makes every node pause its new single tokens, for three times as long as the attempt took. Revocations never pause. Earlier releases ignore that key, so this needs no new format. Comparing each name in the transaction would need no pause, but etcd allows only 128 comparisons.

**The tests** are `single-tokens-starve-an-array-of-tokens`, in which the array took 0.7 s, and `TestOnlyANewTokenOvertakesAnArrayAndTheNextOnesThenPause`.

**What it costs, and what is left.** A single token can wait up to 3 s for each such attempt. Arrays on different nodes still race.
