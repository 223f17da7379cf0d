CI_TARGETS += test-cuts

# A cluster keeps about one core busy, and more on a slow machine. Each write that waits also takes one of the test process's files.
CUTS_AT_ONCE = $(shell expr $(CORES) / 3 + 1)

.PHONY: test-cuts
test-cuts: build system-tools ## Run the fault tests that cut links, in a network namespace of their own (Linux)
	go test -c -o bin/faults.test ./test/faults
	TEST_CUTS=1 TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable unshare --map-root-user --net \
		sh -c 'ip link set lo up && bin/faults.test -test.run "^TestCut" -test.parallel $(CUTS_AT_ONCE) -test.v -test.timeout 30m'
