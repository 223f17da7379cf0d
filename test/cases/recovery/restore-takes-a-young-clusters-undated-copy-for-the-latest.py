"""docs/reference/restore.md: "A main store whose evidence ends over ten seconds before `--failed-at` counts as a loss." The cluster has only just begun."""
from _undated_copy import restore_on_a_copy
from harness import main

main(lambda: restore_on_a_copy(markers=1))
