# `load` replaced bytes that it could not decode

**Who found it.** The independent test of files. `München` lost its ü. A tar file and an Arrow stream were blamed on their encoding.

**The cause.** The decoders of x/text put U+FFFD for bad bytes. The list of foreign formats lacked those two.

**The fix.** A U+FFFD that is not in the file stops the load, and the list is longer.

**The tests.** `load-replaces-bytes-that-its-encoding-lacks`, `load-blames-the-encoding-of-a-tar-file-or-an-arrow-stream` and `TestTextAsPeopleSaveIt`.

**What it costs, and what is left.** A wrong `--encoding` in which every byte is valid still goes unnoticed.
