# One load with `--as` hid that a file had changed

**Who found it.** The second independent test of the clients and connectors. The path's next plain load doubled a corrected file.

**The cause.** The load with `--as` replaced the path's note, and plain loads passed over such notes.

**The fix.** That note now says that it has replaced a plain one. A plain load then asks about other contents, unless it has loaded those before. To ask after every load with `--as` failed `a-damaged-note-stops-loads-for-good`.

**The test** is `load-doubles-a-corrected-file-after-one-load-with-as`.

**What it costs.** Such a load of new data needs `--new`.

**The test of this fix** found that the advised `--same-file` went by the plain load before, and doubled rows. So did a file that was just as the load with `--as` had seen it. Both are now refused, and the advice is to give that `--as` again. See `load-same-file-doubles-rows-that-a-load-with-as-had` and `load-doubles-a-corrected-file-that-was-loaded-with-as`.
