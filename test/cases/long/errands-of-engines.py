# needs: readers kafka
# seconds: 900
"""Spark and DuckDB update the same rows, create tables and read increments, beside a depot, while parts fail. It takes the same variables as errands.py."""
import os
from harness import main
from _errands import AFTERWARDS
from _errands_engines import ERRANDS
from _errands_run import play

main(lambda: play(ERRANDS, AFTERWARDS, os.environ.get("CLOCK") == "wrong", os.environ.get("FAULTS") == "disks"))
