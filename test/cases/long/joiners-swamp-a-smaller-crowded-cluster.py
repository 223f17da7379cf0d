# seconds: 600
# takes: 60
"""15 nodes join 64 that share three cores, under 400 writes a second. Late pongs started roll calls, which made more pongs late,
until most nodes had been evicted again and again. All must join, none may be evicted, and no write may wait over 15 s."""
import os

from _crowd import crowd_joins
from harness import main

os.environ["GOMAXPROCS"] = "1"
main(lambda: crowd_joins(members=64, joiners=15, cores=3, rate=400))
