# A former secret's objects are known by their signer

`a-lost-catalog-costs-tokens-and-namespaces` changes the secret, and waits for the nodes to replace what the former one has signed. It failed in CI, and in 1 of 16 more runs: the restore rightly refused an object of the former secret.

The case listed those objects while the old nodes still ran. By a reading of the code, those can then store a snapshot and delete the listed ones, so that the wait ends before the new nodes have signed anything.
It now waits until no object has the former signer in its name. Its deadline, faults and demands are the same.

Checked by someone who did not write the change: at least as strict, since the new wait implies the old. The refused object was a snapshot with the first secret's signer.
