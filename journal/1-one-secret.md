# One secret, and mutual TLS derived from it

**Problem.** Peers, the catalog and the store must be closed to strangers from the first commit, and a node should need
one secret and no files.

| option | against it |
| --- | --- |
| An HMAC handshake of our own on the peer port, and etcd's users for the catalog | Home-made, unencrypted, and two mechanisms. etcd's users do nothing for its peer port. |
| Certificates made by a command, always | Files to hand out and renew before the first write. |
| **An authority derived from the secret** | Whoever has the secret can mint members, and a weak secret can be guessed offline. |

We took the last. The secret seeds an Ed25519 key by HKDF, and each process signs itself a certificate at start. They are
valid from 1970 to 9999 and carry one fixed name, so a stepped clock or a new address cuts no one off. Operators' own
certificates came later as an override, under the same rule: one authority, one shared name.

A slow hash would make guessing dearer, but hundreds of processes would each pay for it at start, and it would not save a
bad secret. We require 16 characters and say "random".

etcd reads certificates only from files, so a catalog member writes its key into its own directory.
