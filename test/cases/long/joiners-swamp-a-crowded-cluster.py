# seconds: 600
# takes: 60
"""30 nodes join 128 that share nine cores, under 1,000 writes a second. Late pongs started roll calls, which made more pongs late,
until most nodes had been evicted again and again. All must join, none may be evicted, and no write may wait over 15 s."""
import os

from _crowd import crowd_joins
from harness import main

os.environ["GOMAXPROCS"] = "1"
main(lambda: crowd_joins(members=128, joiners=30, cores=9, rate=1000))
