# A filter on the drop of a column was ignored

**How it showed.** `DELETE /v1/tables/customers/columns/address?where=id.eq.7` got 204, and dropped the column for every row.

**The cause.** Each handler checked its own parameters, and most checked none.

**The fix.** The router refuses any parameter that a `/v1` route does not list, and a body on a `DELETE`, which could be a filter too.
The cost: a client that added parameters of its own to a write now gets 400.

**The tests.** `TestEveryRouteRefusesWhatItWouldIgnore`, and the case `a-where-on-a-column-drops-it-for-all-rows`.

**The attack.** Repeated parameters, a semicolon, a trailing slash, a body on a `GET` and unknown fields in JSON bodies were all refused. The Iceberg routes were not tried.
