# A sign-in rule that could not be judged led to a wider one

**Found by** the test that read the code against OpenID Connect's documents (`a-rule-for-a-scope-is-passed-over-for-a-wider-one`), and the one that tried other systems' reported faults (`a-rule-cannot-name-the-roles-of-a-client-with-a-dot`).

**How it showed.** A rule confined the scope `depot` to its own rows. A JWT with `profile depot email` did not match it, got the next rule, and read another depot's rows.

**The cause.** A rule had two answers, yes and no, and everything that it could not read was a no. The scopes in one string were one such thing. So were a claim whose outer name has a dot, a list of objects, a list that the issuer had joined with commas, and groups that Entra leaves out when there are too many.

| option | verdict |
| --- | --- |
| Split `scope` and `scp` at spaces | Needed, but it mends one form of five. |
| Split every string | It gives the rights of `depot` to the group `old depot`. |
| Refuse a JWT at any rule that can't be judged | It shuts out a reader in 200 groups because of a rule for admins. |
| **A third answer, "unclear", after which only a rule that allows no more counts** | Chosen, with the split. See `firstMatch` in server/auth/claims.go. |

A rule for the whole string, such as `depot manager` after `depot`, shows that the string is one value, and counts as before.

**Tests:** the two cases, and `TestARuleThatCannotBeJudgedLeadsToNoMoreRights`. **Cost:** none for a request, since a JWT is judged once on each node.
