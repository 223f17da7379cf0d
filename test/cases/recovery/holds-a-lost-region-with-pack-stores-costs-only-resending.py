# takes: 60
"""docs/second-region.md: a promotion needs none of the first region's pack stores."""
from _region_drill import drill
from harness import main

main(lambda: drill("--nodes 3 --pack-stores 3"))
