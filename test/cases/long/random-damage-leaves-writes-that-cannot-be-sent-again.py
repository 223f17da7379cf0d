# takes: 95
# needs: readers
# seconds: 600
# fails: is refused, since its rejects are lost
"""As random-damage-costs-only-what-was-lost, but every write that is sent again must get 200. One that has lost only its rejects gets 422,
so its client can't bring those back. That is judged last, and about half of the runs lose such a file."""
from _damage import play
from harness import main

main(lambda: play(seed=1, refusals=False))
