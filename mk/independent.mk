# The whole check keeps about five cores busy for a quarter of an hour, so CI runs a selection:
# nodes killed, paused and cut off, and the catalog and the store failing.
CI_TARGETS += test-independent-short
INDEPENDENT_FLAGS ?=
INDEPENDENT_SHORT := kills pauses isolations outages

.PHONY: test-independent test-independent-short
test-independent: build system-tools ## Check the promises from outside, under faults (Linux; needs python3, nft and ip)
	python3 test/independent/run.py $(INDEPENDENT_FLAGS)

test-independent-short: build system-tools ## The selection of that check which CI runs
	python3 test/independent/run.py --jobs $$(( $(CORES) / 2 + 1 )) $(INDEPENDENT_SHORT) $(INDEPENDENT_FLAGS)
