# `load` checks every line of JSON

`FuzzNoLineThatWouldBeChangedIsSpared` asked `mayBeChanged`, a filter that spared most lines from being parsed. That filter is gone.
With the same seeds and types, the test now demands that the whole check refuses the line. It also puts each value under an escaped name, in a list, and in a map within a struct.

Checked by someone who did not write the change: as strict. It now demands the refusal itself, and in more places.
