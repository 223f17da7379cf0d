# A lost version record kept every pack for ever

**Who found it.** A review of the journal's open ends.

**The cause.** A damaged record without a copy in the version log might refer to any pack, so no mark of packs was ever taken.

**The fix.** A record can't refer to a pack that was written after it was found damaged. Once a pack is a period of erasure old, marks go on, and keep just the earlier packs. Until then all stay, so a prompt restore finds everything.

**Tested by** `TestARecordThatIsLostForGoodKeepsNoLaterPack`.

**What it costs.** The earlier packs, and other tables' values in them, still stay until a restore, and the alert on failing maintenance goes on. To delete them would lose the write for which a backup may have the record. A node that restarts finds the damage anew, and keeps the packs that are there then.
