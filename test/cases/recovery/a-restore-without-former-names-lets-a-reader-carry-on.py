# takes: 50
"""docs/reading.md: once another table has had a name, `after=` gets 409 without a generation. The store has no note of that table's names."""
from _rotated_name import resume_after_a_restore
from harness import main

main(lambda: resume_after_a_restore(loses_names=True))
