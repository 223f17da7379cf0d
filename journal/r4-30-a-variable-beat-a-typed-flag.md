# An exported variable beat a typed flag

**How it showed.** In a shell with production's `TURNTABLE_URL`, `turntable drop-column scans val --dir TRIAL` dropped production's column for good.
`restore --overwrite --dir` did the same under `TURNTABLE_CATALOG`, and `TURNTABLE_VERSION=3` made `turntable read` show version 3 without a word.

**The cause.** Each variable was made to look like a typed flag, and `--url` then won over `--dir`.

**The fix.** [environment.go](../cmd/turntable/environment.go) reads no variable that contradicts a typed flag, and none for the flags that pick rows or a version.
A question names its cluster, and `--store` without `--catalog` is refused, where it used to be ignored.
The cost: a script that set `--where`, `--columns`, `--limit`, `--version`, `--after` or `--generation` by a variable must type it, and is told so.

**The tests.** `TestWhatIsTypedWinsOverVariables`, and the case `an-exported-url-overrides-the-dir-flag`.

**The attack.** Going through the flags showed that `TURNTABLE_FORMAT=csv` still beat a typed `--json`. That is fixed, as is the clash between `--csv` and `--json` in `sql`, and the test has these cases.
