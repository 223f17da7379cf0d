# A bundle's rows landed in another table

**Who found it.** The independent test of the core. A heading behind a byte order mark, or with an escape in its field's name, was ignored or diverted. Its rows went to the table before.

**The cause.** Headings were known only by their first bytes.

**The fix.** A byte order mark may begin any heading. Any other line with that field gets the whole request refused, also where it is glued to a row.
To take it for a heading would let a row pass the clients' check and choose its table. To refuse only its write would shift the answers of the later ones.

**The tests** are `unseen-heading-sends-rows-to-another-table` and `TestNoHeadingIsTakenForARow`.

**What it costs.** Each row of a bundle is searched for two short texts.
