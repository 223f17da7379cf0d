# An empty or null list of tables gave a token for all tables

**How it showed.** The Go client left an empty list out of its request. The API took `"tables": null` and `"producer": null` for "all".

**The cause.** Neither told an unset variable from a field that was left out on purpose.

**The fix.** The client sends the empty list, and the API answers 400 to it and to both nulls. A program that sent null to mean all must leave the field out.

**The tests.** `TestANullInANewTokenDoesNotMeanAll`, and the case `go-client-empty-tables-means-all`.
