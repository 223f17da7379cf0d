# A long zstd window is taken

`zstd --long` names a window of 128 MiB for any pipe, so a node refused such a body however small it was. It now lowers the first frame's window to its limit for bodies, which no content that fits can tell.

`TestCompressedBodies` demanded 413 for a frame that asks for 1 GiB. It demands the same of that frame behind another one.
`TestZstdWithALongWindowIsTakenIfItsContentFits` gives a first frame the largest window, which no node could allocate, and demands its rows, or 413 if they are too many.

A second reading found the pair as strict about memory and size.
