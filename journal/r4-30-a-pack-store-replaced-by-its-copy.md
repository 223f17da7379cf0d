# Nodes stayed with a pack store that had been replaced by its copy

**How it showed.** A tester found it. The operator copied a pack store's bucket, and gave the copy to `pack-stores replace`. That said to destroy the old store, but running nodes went on writing to it.
After two such replacements, destroying the old stores lost 20 of 20 acknowledged writes.

**The cause.** A copy has the old store's id object, and so its name. Nodes know a store by its name and keep their own address for it, so they saw no change.

**The fix.** `replace` refuses a store at another address that has the old one's name, and asks for an empty one.

**The test** is the case `a-pack-store-replaced-by-its-copy-is-never-left`.

**The cost.** A store that has moved with its disk can't be given to `replace`. The nodes' `--pack-stores` says where it is.
