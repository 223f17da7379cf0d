# takes: 50
# seconds: 400
# fails: after 90 epochs the full store still has
"""As writes-take-the-room-that-a-full-stores-checkpoints-need, but with epochs of 1 s. The nodes' wait for checkpoints counts epochs.
If the store is so slow that they run out, writes take the rest of the room, and no old pack can ever go. That shows only on a busy machine."""
from _full_store_under_load import play
from harness import main

main(lambda: play(epoch=1, warm_up=10, patience=90))
