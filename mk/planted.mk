# Planted bugs (test/planted), each of which some test must catch. PLANTED=commit- picks some by name.
PLANTED ?=
CI_TARGETS += test-planted

.PHONY: test-planted
test-planted: ## Apply each planted bug in turn, and fail unless its test does
	nice go test -count=1 -timeout 30m ./test/planted -run 'TestCaught/$(PLANTED)' -plant
