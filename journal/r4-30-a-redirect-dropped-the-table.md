# A redirect turned the drop of a column into that of its table

**How it showed.** A hand-built `DELETE /v1/tables/T/columns/..` got a 307 to the table, and a client that followed it dropped that. The Iceberg paths had the same.

**The cause.** Go's `ServeMux` redirects every path to its shortest form.

**The fix.** A node refuses a path with `//`, `.` or `..` with a 400, before it routes it. That covers the API, the Iceberg catalog and the console. The bundled store never redirected.

**The cost.** A client that doubles a slash after its base address used to be redirected, and must now be given the address without one. A client that shortens the path itself, as curl does, cannot be helped: write a dot in a name as `%2E`.

**The test.** `TestAPathIsNeverRedirectedToAShorterOne`.

A later attack on this, by reading alone, found nothing.
