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

# The histories that judge the promises, with a new seed each time. `make release` plays them too, with their fixed seeds.
PROMISE_JOBS := go/test/formats go/test/upgrade make/test-independent-short cases/promises/mixed-history-* -cases/promises/mixed-history-checker-* cases/recovery/holds-a-lost-region-* \
	cases/deploying/holds-an-earlier-* $(addprefix cases/long/,holds-freight-history-* holds-what-each-release-* holds-combined-history mixed-history-*)

.PHONY: test-promises
test-promises: ## Judge records of all kinds of client under faults against the promises. SEED repeats a run's choices
	@export SEED=$${SEED:-$$(date +%s)}; echo "SEED=$$SEED"; $(QUEUE) -- $(call quoted,$(PROMISE_JOBS))
