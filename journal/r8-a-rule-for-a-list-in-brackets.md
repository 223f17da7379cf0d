# A sign-in rule was passed over for a list in brackets

**Found by** the test of the fix for [rules that can't be judged](r8-a-rule-that-cannot-be-judged.md).

**How it showed.** A rule confined the group `depot`. With `"groups": "[depot, drivers]"` a JWT got the next rule, and read another depot's rows. So did one with JSON text, with bars or lines between its values,
with a joined value that has a space, or with the claim inside a list of objects.

**The cause.** A joined list was split only at spaces, commas and semicolons, and a name with dots that met a list was taken for absent.

**The fix.** Those forms are unclear too, so only a later rule that allows no more counts.

**The test** is `a-rule-for-a-list-in-brackets-is-passed-over-for-a-wider-one`, and `TestARuleThatCannotBeJudgedLeadsToNoMoreRights`.

**The cost.** None for a request, since a JWT is judged once on each node.
