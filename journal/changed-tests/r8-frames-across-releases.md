# The case of frames across releases is back at its first strength

`python-frame-doubles-between-two-releases` had been [eased](frames-across-releases.md) to use only the client of `4b71e2c3`. It now plays that of `143dcc3b` too, in both directions and with the same checks.

A second reading found both releases played in both directions, with the checks unchanged.
