CI_TARGETS += test-cuts

.PHONY: test-cuts
test-cuts: build system-tools ## Run the fault tests that cut links, in a network namespace of their own (Linux)
	go test -c -o bin/faults.test ./test/faults
	TEST_CUTS=1 TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable unshare --map-root-user --net \
		sh -c 'ip link set lo up && bin/faults.test -test.run "^TestCut" -test.v -test.timeout 15m'
