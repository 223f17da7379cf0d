# After one restore, the next gave up rows that were in sound files

**How it showed.** A cluster had been restored once, and later lost a table's newest manifest. `restore --accept-loss` left out the rows from before the first restore, although their files were sound. The inputs of a lost data file were passed over in the same way.

**The cause.** A file from before a restore may be of a history that the restore abandoned, so none was trusted.

**The fix.** Such files now fill the gaps that later ones leave, from the latest back. The ids of an abandoned file were given to other rows, which are in a later file, so it finds no gap. An earlier manifest is trusted if the table still keeps history in its object.
A lost file's inputs are written anew, since they were garbage, and a node that slept through the restore may yet delete them. That copy is the only cost.

**The tests.** `TestALostManifestCostsNoRowFromBeforeAnEarlierRestore`, `TestALostFileIsMadeUpForByItsInputsFromBeforeARestore`, `TestARepairedTableDoesNotDependOnALostFilesInputs`, and the case `random-damage-costs-only-what-was-lost`.
