
**The attack.** An engineer who did not write the fix read it, and changed nothing. A stand-in needs every version of its run and the listed number of names, so a gap in the history is an error and not a "new".
Only names from before a history that a restore has given up can be missing from its spans, as they are from a repaired run's, and that restore says so. Tables share the two slots only while their own runs can't be read.
