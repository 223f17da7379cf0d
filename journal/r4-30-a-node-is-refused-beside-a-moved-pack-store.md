# A node can be refused beside a pack store that has moved (open)

**How it showed.** A tester found it. Two nodes reached the main store at different addresses, and a pack store moved to a new one. The second node to start took the first one's note for a rehearsal's, and exited. Nothing is lost.

**The cause.** It came with the check that keeps a rehearsal's node from the real pack stores (`checkNoneIsTaken`). That compares the main store's address with the note in each pack store that is not at the catalog's address,
and the catalog never learns that a pack store has moved.

**No fix was tried,** for lack of time. The check stays, since without it a rehearsal deletes the real packs. Give all nodes the same `--store`, and delete `main-store/` in each pack store.

**The test** is the long case `a-node-is-refused-beside-a-pack-store-that-has-moved`, which is expected to fail.
