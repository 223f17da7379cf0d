# A level table goes by its mean

`TestATableAtSteadyLoadStaysLevel` failed once with peaks of 1,097, 943 and 1,227 KB in its three windows. It allowed the third to be 1.25 times the second.

The table was level. A rewrite keeps two copies of a file for a few epochs, so a window's peak depends on which rewrites its samples meet.
In twelve more runs the ratio of the peaks was 0.82 to 1.19, and that of the means 0.87 to 1.04.

The limit of 1.25 is now on the means. A table that only grows has a ratio of 1.67 there, against 1.5 in its peaks, so slower growth is caught.
The peaks keep a limit too, but of 1.5, which is **looser for a single spike.** The load, the timing and the other limits are the same.

**Checked by someone who did not write the change: stricter for steady growth, but not as strict in every way.** It now fails if each window adds over 0.4 of the first size, where it took 0.5.
A rise of 25 to 50% that comes only late in the third window now passes. The test has no fault and is about steady growth, so that is acceptable.
