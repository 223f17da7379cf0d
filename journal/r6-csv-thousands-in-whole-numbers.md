# CSV stored `25.000` as 25

**Who found it.** The independent test of files. JSON refused the same text.

**The cause.** Text from CSV and Arrow went to the parser of bare numbers.

**The fix.** A column of whole numbers refuses such text, and in CSV also a quoted `"007"`. `load` asks for a flag, and then sends a spelling with one reading.

**The tests.** `csv-reads-25-000-as-25` and `TestCSVIsRescuedAsStrings`.

**What it costs, and what is left.** A writer that prints whole numbers with three decimals is refused. `007` without quotes is still 7 over HTTP.
