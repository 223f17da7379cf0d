# An engine's keys took a full store's reserve

**Who found it.** A test of full disks. Lasting keys filled the reserve under `staging/tables/1/data/`.

**The cause.** The store went by the object's name, and took that for a data file of a cluster with the prefix `staging/`.

**The fix.** Only the nodes' keys may use the reserve, whatever the name.

**Tested by** `an-engines-lasting-keys-use-up-the-reserve`.
