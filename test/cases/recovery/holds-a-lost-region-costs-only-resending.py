# takes: 60
"""docs/second-region.md: after a promotion each table is whole up to one version, and once clients have sent their writes again from `resend_from`, each is there once."""
from _region_drill import drill
from harness import main

main(lambda: drill("--nodes 3"))
