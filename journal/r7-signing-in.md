# Tokens for one depot's rows, and JWTs in place of stored tokens

A trial as a new user found that York's token could write as Leeds and read Leeds's rows, and that a million devices need a million stored tokens.
