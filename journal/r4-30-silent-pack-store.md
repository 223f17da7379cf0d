# A pack store that was down kept nodes from starting

**How it showed.** Once the stores' addresses had changed, no node started while one of the three was down.

**The cause.** A store that did not answer was known only by its first address.

**The fix and its cost.** If two stores are identified, the silent one is taken for the third, and is away. The address may be a mistake, so that node gives it no id should it turn out empty. It costs nothing.

**The tests.** `TestANodeStartsWhileAStoreWithANewAddressIsDown`, and the case `node-cannot-start-while-a-moved-pack-store-is-down`.
