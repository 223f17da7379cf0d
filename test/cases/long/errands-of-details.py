# seconds: 900
"""Reused keys of deletes, rules and rescues across alterations, deletes of rejects, late undrops, altered followers and lost lookup indexes, while parts fail.
A small file size only brings those indexes sooner. parts/_errands_run.py explains the variables."""
import os
from harness import main
from _errands_details import AFTERWARDS, ERRANDS
from _errands_run import play

os.environ["TURNTABLE_FILE_BYTES"] = "4096"
main(lambda: play(ERRANDS, AFTERWARDS))
