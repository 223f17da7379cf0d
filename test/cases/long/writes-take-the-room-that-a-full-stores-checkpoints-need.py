# takes: 45
# seconds: 450
"""A stall for good. Another store than the bundled one reaches its quota, and the depots keep sending through three nodes. Most of it is packs.
The store refuses each object that does not fit. Whatever room is made must go to checkpoints, and not to new packs, or no old pack can ever go.
Then writes must go on, and none that was acknowledged may be missing. Short epochs only save time, and must stay well above the time that this store takes to answer."""
from _full_store_under_load import play
from harness import main

main(lambda: play(epoch=3, warm_up=15, patience=120))
