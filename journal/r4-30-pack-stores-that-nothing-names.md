# A restore overlooks pack stores that nothing names (open)

**How it showed.** A tester showed it. The catalog was lost, and both the main store and the backup were from before a move to pack stores. Without `--pack-stores`, `restore` exited 0 with 1 of 21 acknowledged rows, and no warning.

**The cause.** Only the catalog, a later backup and the main store's notes name the pack stores. All that the restore is given is the same as if the cluster had stopped before the move.

**No fix was tried,** since no restore can tell those two apart. Give it `--pack-stores`, and take a backup after each move. If it has already run without, run it again into an empty catalog: `--overwrite` does not bring the writes back.
If clients have written in between, there are two histories, and [it is refused](r4-30-restore-overlooked-the-main-stores-packs.md). `--accept-loss` then keeps the second, and another copy of the old main store brings back the first.

**The test** is the long case `restore-overlooks-pack-stores-that-nothing-names`, which is expected to fail.
