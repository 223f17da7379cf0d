# A rotated name shielded a stolen token's descendants

**Who found it.** The second independent test of the operator's tools. `--made revoke` ended the innocent new token, and said nothing of the thief's.

**The cause.** The request means the name's present holder, and its answer named only that one's descendants.

**The fix.** The answer lists the earlier holders' descendants as `spared`, and the command says how to end them. Ending them at once would lose the depots' tokens that an honest predecessor has made.

**The tests** are `a-rotated-name-shields-a-stolen-tokens-descendants` and `TestARepeatedRevocationMeansTheSameToken`.

**What it costs.** The operator has to run the command twice.
