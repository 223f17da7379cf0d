# Three cases of `load` are back

`8d2566e3` [deleted three expected failures](load-leaves-out-only-bare-totals.md) by a change of the promise. They are back, byte for byte, and each still fails as its header says:
`load-takes-a-first-row-of-words-for-the-header`, `load-takes-thousands-for-a-fraction-between-commas` and `load-joins-rows-at-ditto-marks-around-an-empty-line`.

No fix can satisfy both them and `holds-load-reads-csv-as-duckdb-and-python-do`. Each file is valid CSV, and has the same bytes as one that means what `load` reads. So they can pass only if [every such file is refused](../r7-load-reads-csv-as-others-do.md).

A second reading compared the three with their first forms, and found no difference.
