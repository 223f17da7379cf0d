# Other stores get an MD5

Three of the stores that `TestEachFaultIsNamedAndNothingIsLeft` plays had to be named for how they treat a CRC-32C: R2, SeaweedFS and Ceph. Nodes now send them none, so the same three must pass without a warning.
A new one checks only the signed hash, and must get the warning that Ceph got. `TestAStoreThatChecksOnlyAnMD5KeepsNoDamagedBody` shows that the nodes are safe on the second.

A second reader found it as strict: the three stores must now get no finding at all, and a store that checks neither sum still fails.
