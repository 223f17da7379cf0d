# A load or a large frame was split over two tables

**How it showed.** A tester found it, with no fault. A table was renamed and made anew between two pieces of a large Python frame, or of a `load`. Both confirmed 20,000 rows in the new table, which had about 16,000. The rest were in the old one.

**The cause.** Each piece was tied to one table, but nothing tied the pieces to each other, so each followed the name.

**The fix.** A `load` and `rejects --resend` write only to the table that they began with, by the Go client's `Write.Within`. A frame's pieces go only where the first one went.
If the name has passed on, they stop with `table_altered` and say how much is in the former table. An alteration of the same table does not stop them.

**The test** is the case `pieces-straddle-a-replaced-table`.

A tester found that the first fix stopped a *repeated* frame whose first piece had rightly gone on to the new table, and said that those rows were in the former one. Later pieces now follow that piece (`a-repeated-frame-stops-in-the-table-that-took-the-name`).
Another found that if that piece's answer was lost, the error still named the former table, so the piece could land twice. It now names the one that the piece went to (`an-error-names-the-table-that-a-frame-has-left`).

**The cost.** Such a job must be run again after a rotation, and its first rows are then in both tables.
