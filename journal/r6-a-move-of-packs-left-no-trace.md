# A restore just after a move of the packs saw a loss

**Who found it.** The second independent test of the operator's tools.

**The cause.** A restore dates the pack stores by notes that only nodes wrote.

**The fix.** The move writes them too, after it has copied the packs and before it changes the list. A move that is run again after that change writes none, since the stores may have gone back meanwhile.

**The tests** are `a-restore-just-after-a-move-of-packs-sees-a-loss` and its control.

**What it costs, and what is left.** Six more PUTs for a move.
