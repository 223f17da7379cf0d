# A frame's strings were parsed for a nested `json` field

**Who found it.** The second independent test of the clients and connectors. "123" in a pandas column of dicts landed as 123, and "null" as null.

**The cause.** A node takes Arrow's strings for a `json` field as JSON text. The client made texts only for whole columns.

**The fix.** The client raises `ValueError`. To quote them would silently change the rows of a program that means them as text.

**The test** is `python-frame-parses-strings-for-a-json-field`.

**What it costs.** Such a program must give a `pyarrow.Table`.
