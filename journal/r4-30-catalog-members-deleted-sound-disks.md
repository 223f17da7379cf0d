# Catalog members deleted their sound disks before there was another copy

**How it showed.** Two sound members wiped themselves to copy an empty catalog that the third had founded by mistake
(`members-wipe-their-disks-for-a-strange-catalog`). A rebooted member gave up its disk and its vote, and one lost disk then ended the catalog
(`rebooted-member-and-one-lost-disk-end-the-catalog`). An only member without its log deleted its database (`catalog-started-without-its-log-wipes-its-database`).

**The cause.** A member obeyed any leader at a listed address, deleted its data before copying, and took a missing log for an empty disk.

**The fix.** A member's standing names its catalog and the number of members, and strangers do not count. A usable disk is kept and
[resumed](r4-30-catalog-member-rolled-back-in-place.md). Any other is set aside, and deleted only if it was sound and the same catalog has been copied whole.
No catalog is founded while any member has data left. An only member refuses a database and a log that do not fit.
With `--trust-disk` it founds a catalog on a sound database that has no log, which also salvages the last member of three.

*Cost.* Room for a second copy of a member's data. A member with another catalog's disk waits for `--replace`.
The standing has three more fields, which earlier releases ignore. While an empty or damaged member is copied, the catalog has two voters and can lose neither;
that takes a second bad disk, and salvage is the way out.

**The tests.** `TestMembersIgnoreAnotherCatalogAndKeepItsDisk`, `TestOnlyMembersOfTheSameCatalogCount`, `TestAnOnlyMemberLeavesADamagedDiskAlone`,
`TestADatabaseWithoutItsLogCanBeSalvaged`, and the planted bugs `members-obey-strangers`, `members-found-over-remains`, `members-database-is-blank`,
`members-delete-unknown-disk` and `members-always-replaced`.

**The attack.** One of three members and two of five were emptied under load, between other faults. They were copied again each time, and no sound disk was set aside.
