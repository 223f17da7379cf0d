# Not in CI: it keeps about five cores busy for some ten minutes.
INDEPENDENT_FLAGS ?=

.PHONY: test-independent
test-independent: build ## Check the promises from outside, under faults (Linux; needs python3, nft and ip)
	python3 test/independent/run.py $(INDEPENDENT_FLAGS)
