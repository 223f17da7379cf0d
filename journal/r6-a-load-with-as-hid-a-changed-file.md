# One load with `--as` hid that a file had changed

**Who found it.** The second independent test of the clients and connectors. The path's next plain load doubled a corrected file.

**The cause.** The load with `--as` replaced the path's note, and plain loads passed over such notes.

**The fix.** That note now says that it has replaced a plain one. A plain load then asks about other contents, unless it has loaded those before. To ask after every load with `--as` failed `a-damaged-note-stops-loads-for-good`.

**The test** is `load-doubles-a-corrected-file-after-one-load-with-as`.

**What it costs.** Such a load of new data needs `--new`.
