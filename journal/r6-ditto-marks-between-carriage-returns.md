# `load` joined rows at ditto marks in two more kinds of file

**Found by** the independent test of clients. 2 of 4 rows were loaded if lines ended with a carriage return alone, or a space followed each separator.

**The cause.** The check knew only line feeds, and took a space beside a quote for text.

**The fix.** It takes any line end, and passes over those spaces. A short row between two quotes still makes them count as quotes, as an empty line does.

**The test** is `load-joins-rows-at-ditto-marks-between-carriage-returns`.
