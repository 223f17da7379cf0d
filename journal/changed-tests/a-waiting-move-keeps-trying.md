# A waiting move keeps trying

`TestBatchesThatNeedEachOthersDeletesDoNotWaitForEver` tried once, and again 30 s later, and wanted the node to give up then. That was [the bug](../r6-moves-were-given-up-too-soon.md): a producer's absence counted as waiting.
It now also tries each second in between. Its steps, times and expected answers are the same.

Checked: a second reader found it as strict for a producer that keeps trying. A new test pins what happens to one that is away.
