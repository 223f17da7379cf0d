# A write token killed a node with commits that waited

**How it showed.** 600 Iceberg commits at once, each of 14,000 empty snapshots, took a node to 1,926 MiB. Each was within the limits on one body.

**The cause.** [Counting a body's commas](r4-33-json-values.md) bounded one request, but nothing bounded their sum. A body was charged only while it arrived, and its decoded form then waited for the catalog, or for a place among the commits.
Objects within objects have no commas, and were not counted at all.

**The fix.** Both doors charge such a body before it is decoded, and until it is answered, out of [one limit](../internal/server/httpapi/json.go) of 128 MiB with spare room for clients that hold little.
Objects and lists count as values too. Under 2,500 such commits the node peaks at about 300 MiB.

**The cost.** A node takes about 50 definitions of the widest table at once, or thousands of ordinary commits, and answers 429 beyond that.

**The tests.** The case `write-token-kills-node-with-commits`, and `TestNestedJSONValuesAreCountedAtBothDoors`.

**The attack.** On a real node, 20 definitions of 1,000 columns at once, one through Iceberg, an `in` list of 1,000 values, and rows and a load's note full of commas and brackets all passed.
While one token's flood got 429, an admin still made tokens and wide tables, and the room was free afterwards. Nothing broke.
