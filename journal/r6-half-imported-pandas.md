# An append failed while pandas was being imported

**Who found it.** The independent test of the clients. Appends of dicts raised `AttributeError`.

**The cause.** `sys.modules` has a module before it has its names.

**The fix.** A name that is not there yet has no instances.

**The test** is `python-append-fails-while-pandas-is-imported`.

**What it costs.** Nothing.
