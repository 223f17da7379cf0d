# The overload rises until it is one

`TestOverloadEvictsNoOne` offered 25,000 writes a second to three nodes of one core each, and failed if they took more than four fifths of them. Writes have become cheaper, and on a quick machine the nodes did: "the cluster kept up, which proves nothing". The test was wrong, since it failed for a reason that is no fault.

It now starts with the same load, and doubles it on a new cluster until the nodes take four fifths at most. It cannot pass before that. Every step has all the old checks: no eviction, no broken promise, and no write that is given up on.

A second reader found it as strict: the last step has to meet all that the old test did, at the same load or a higher one.
