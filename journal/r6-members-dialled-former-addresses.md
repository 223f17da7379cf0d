# Catalog members dialled their former addresses

**Found by** the independent test of the operator's tools. With three members, `restore --dir` or the `up` after it hung, since each runs them on other ports.

**The cause.** A starting etcd goes through its log again. At each earlier change of an address it dials that one, although its database has the present one.

**The fix.** Before etcd starts, the log gets a snapshot record at the last such change that the database has applied, so etcd begins after it.

**The test** is `catalog-members-go-back-to-their-former-addresses`.

**The cost, and what is left.** A member that has missed such a change gets a copy of the whole database. One that crashed before its database had the change, and then moves again, may need a second start.
