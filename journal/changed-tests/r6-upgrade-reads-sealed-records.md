# The upgrade tests take the seal off a record

`newFormatWriters` in `test/upgrade` reads records straight from etcd. From format 6 those end in [a seal](../r6-rot-in-your-own-etcd-was-served.md), so it now calls `table.Unseal` first. What it asserts is the same.

Checked: a second reader found it as strict. It checks nothing about the seals themselves.
