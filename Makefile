# `make test` and `make lint` need only Go. Checks that need more (a model checker, outside
# readers, a browser, a firewall) each have a file in mk/, whose target installs what it
# needs and adds itself to CI_TARGETS.

# RACE=true finds data races. That gain was not measured, and no journal entry is about it. Off because a test's cluster then takes about
# four times the CPU (see CORES below). Turn it on after changing concurrent code; CI always does.
RACE ?= false
TEST_FLAGS ?=
BENCH_FLAGS ?=
# The data of the tests that pass would take 4 GB.
PYTEST_FLAGS := -q -p no:cacheprovider -o tmp_path_retention_policy=failed
CI_TARGETS := lint

# A test's cluster keeps half a core busy, and two under the race detector. The tests assert
# deadlines, so only as many run at once as the machine can carry.
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A virtual machine on a crowded host has fewer than it shows. Linux counts the time that it was denied as stolen.
GRANTED_CORES := $(shell awk '/^cpu / { ran = $$2 + $$3 + $$4 + 1; print int($(CORES) * ran / (ran + $$9) + 0.5) }' /proc/stat 2>/dev/null || echo $(CORES))
TEST_PACKAGES_AT_ONCE ?= $(shell echo $$(( $(GRANTED_CORES) * 5 / 4 < $(CORES) && $(GRANTED_CORES) + 4 < $(CORES) ? ($(GRANTED_CORES) + 4) / 8 + 1 : $(CORES) / 8 + 1 )))
ifeq ($(RACE),true)
TESTS_AT_ONCE ?= $(shell echo $$(( $(CORES) / 8 + 1 )))
else
TESTS_AT_ONCE ?= $(shell echo $$(( $(CORES) / 4 + 2 )))
endif

# Followed by Debian packages. Targets run side by side, and apt fails beside itself.
APT_INSTALL := flock Makefile sh -c 'apt-get update -qq && apt-get install -qq -y --no-install-recommends "$$@"' install

.PHONY: build test test-without-race neighbours lint bench ci-targets clean

build: ## Build bin/turntable
	go build -o bin/turntable ./cmd/turntable

# See RaceOptions in test/cluster for the detector's option.
test: ## Run the tests; RACE=true adds the race detector, to the started processes too
	go build -race=$(RACE) -o bin/turntable-under-test ./cmd/turntable
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable-under-test GORACE="clear_shadow_mmap_threshold=67108864 $(GORACE)" \
		go test -race=$(RACE) -count=1 -p $(TEST_PACKAGES_AT_ONCE) -parallel $(TESTS_AT_ONCE) -timeout 40m $(TEST_FLAGS) ./...

# Under the detector internal/maintain has only one thread, and a node's memory cannot be measured.
test-without-race: build ## Run the tests that the race detector weakens
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 ./internal/maintain ./test/memory
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -timeout 30m ./test/neighbours
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 ./test/operating ./test/removal \
		-run '^(TestLargeScattered.*|TestUnfinishedRequestsRefuseNoOneElse|TestStalledReadersGiveWay|TestDeletingOneOfTwoAlternating.*)$$'

neighbours: build ## Check that no client more than doubles another's p99 (needs a quiet machine)
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -timeout 60m -v ./test/neighbours -timed -length 30s

lint: bin/golangci-lint ## Check the code's format and style
	nice bin/golangci-lint run
	go mod tidy -diff

bin/golangci-lint: tools/go.mod
	nice go -C tools build -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

bench: build ## Run the benchmark on a cluster of its own
	bin/turntable bench $(BENCH_FLAGS)

clean:
	rm -rf bin

-include mk/*.mk

ci-targets: ## List what CI runs besides the tests
	@echo $(CI_TARGETS)
