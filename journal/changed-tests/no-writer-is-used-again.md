# No Parquet writer is used again

`TestAUsedWriterMakesTheSameBytesAsANewOne` went in 34c2989e, with the pool of the library's writers that it tested. Pages are now written straight from vectors, and `TestChunksAreThoseOfTheLibrary` holds them to the library's. It was no fault test.
