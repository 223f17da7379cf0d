# Go's Append changed values that it did not look at

**Who found it.** The independent test of the clients. A wrapped time moved, large floats lost digits, and bytes were stored as base64.

**The cause.** The checks trusted types that spell themselves, and knew neither keys, quoted floats nor exponents.

**The fix.** They cover those forms, and no longer guess from the text whether a row needs them.

**The tests** are `go-append-changes-values-that-it-does-not-look-at` and `TestWrappedAndQuotedValuesAreExactOrRefused`.

**What it costs.** A row with bytes is walked once more, and a huge float takes up to 309 digits.
