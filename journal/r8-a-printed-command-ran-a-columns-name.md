# A command that `restore` printed ran a column's name

**Found by** the test of the operator's tools. `restore` quoted the column in its `turntable retain` commands as Go does, so a shell expanded `$` and ran backticks in it.

**The fix.** A name with a character that a shell heeds inside double quotes gets single ones. The command no longer passes through the writer that turns tabs into spaces.

**The test** is `TestAPrintedCommandGivesAShellTheColumnsOwnName`, which runs the printed line.
