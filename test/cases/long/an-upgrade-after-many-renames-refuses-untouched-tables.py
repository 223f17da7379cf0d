# takes: 90
# seconds: 900
"""docs/reading.md: only a name that another table has had needs a generation. 143dcc3b did not record which names its forgotten notes were of."""
from _many_renames import check_untouched_tables
from harness import main

main(lambda: check_untouched_tables(upgrade=True))
