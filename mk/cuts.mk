CI_TARGETS += test-cuts test-cuts-crowded

# A cluster keeps about one core busy, and more on a slow machine. Each write that waits also takes one of the test process's files.
CUTS_AT_ONCE = $(shell expr $(CORES) / 3 + 1)

CUTS_KIND = plain

.PHONY: test-cuts test-cuts-crowded
test-cuts: build system-tools ## Run the fault tests that cut links, in a network namespace of their own (Linux)
	$(play-cuts)

test-cuts-crowded: CUTS_KIND = crowded
test-cuts-crowded: CUTS_AT_ONCE = $(CORES)
test-cuts-crowded: build system-tools ## The same with a cluster for every core. Stalls of over 15 s are expected, and any other failure is not
	$(play-cuts)

define play-cuts
	go test -c -o bin/faults-$(CUTS_KIND).test ./test/faults
	TEST_CUTS=$(CUTS_KIND) TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable unshare --map-root-user --net \
		sh -c 'ip link set lo up && bin/faults-$(CUTS_KIND).test -test.run "^TestCut" -test.parallel $(CUTS_AT_ONCE) -test.v -test.timeout 30m'
endef
