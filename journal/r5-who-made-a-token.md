# Each token lists all its makers

Nobody could see which tokens a stolen one had made.

- **Only the maker's name** would do for `made_by`. But a thief makes B with A and C with B, and revokes B, which cuts the chain. And a later token of the same name would inherit the earlier one's.
- **Keeping revoked makers' records** mends the chain, and is one more kind of key that grows for ever.
- **Chosen: each record lists its makers,** by name and hash. Tokens of one maker share that list in a node's memory, so a depot's token takes no more room there. The list is bounded at 32, and makers that have ended make room.

`?made=revoke` works after the token has gone, because an operator learns of the others only from the first revocation's answer. Its hash is then unknown, so all tokens of that name count.
Older nodes ignore the new fields, so they need no format of their own. A token that such a node makes has no maker.
