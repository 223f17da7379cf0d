# The slowest writes
