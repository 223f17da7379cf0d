# Load notes passed the quota

**Who found it.** The independent test of the clients. With 10,000 bytes a second, a token stored 110 MB of notes in 10 s.

**The cause.** Only bodies of rows asked the quota and the store's room.

**The fix.** Every other body passes `chargeJSON`, which now asks both. That covers engines' commits too. The path counts, since a note's name is stored. Against the store's room each counts as at least 4 KiB, as an object takes a block.

**The tests** are `load-notes-pass-the-quota` and `TestEveryRouteThatStoresABodyAsksTheQuotaAndTheRoom`.

**What it costs.** A token whose bodies without rows exceed its quota also waits to create or alter tables. It can still delete, drop and revoke.
