# `make test` and `make lint` need only Go. Checks that need more (a model checker, outside
# readers, a browser, a firewall) each have a file in mk/, whose target installs what it
# needs and adds itself to CI_TARGETS.

BENCH_FLAGS ?=
# The data of the tests that pass would take 4 GB.
PYTEST_FLAGS := -q -p no:cacheprovider -o tmp_path_retention_policy=failed
CI_TARGETS := lint

COMMIT = $(shell git describe --always --dirty --abbrev=40 --exclude '*' 2>/dev/null)
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Followed by Debian packages. Targets run side by side, and apt fails beside itself, or after an interrupted run.
APT_INSTALL := flock Makefile sh -c 'dpkg --configure --pending && apt-get update -qq && apt-get install -qq -y --no-install-recommends "$$@"' install

# The tests run as jobs of one queue. test/queue/README.md explains their names.
FAULT_JOBS := go/test/faults go/test/storefaults go/test/upgrade
MEMORY_JOBS := go/test/memory go/test/neighbours
QUICK_JOBS := go $(addprefix -,$(FAULT_JOBS) $(MEMORY_JOBS))
CASE_JOBS := cases -cases/long/errands* -cases/long/joiners-*
# The other histories have the same kinds of fault.
CASE_JOBS += $(addprefix -cases/long/mixed-history-,moved-packs repeats replays)
# These write billions of rows, or wait for over a quarter of an hour.
CASE_JOBS += -cases/long/a-small-node-that-joins-after-* -cases/long/large-deletes-in-several-* -cases/long/*-after-a-long-stop
# These depend on timing, or wait for minutes. Quick tests cover those that have fixes.
CASE_JOBS += -cases/long/real-debezium-* -cases/long/a-full-disk-* -cases/long/a-waiting-rename-* -cases/long/a-table-that-was-left-out-*
# The fault suites are among the jobs of race. Memory cannot be measured under the detector.
ALL_JOBS := $(QUICK_JOBS) $(MEMORY_JOBS) race $(CASE_JOBS) make
# These assert no deadline and use every core that they get, so they are kept off the cores of the others.
BUSY_JOBS := */test/sim make/lint* make/model make/sim
JOBS ?= $(if $(filter true,$(RACE)),race,$(QUICK_JOBS))
BASE ?= main
TEST_FLAGS ?=
QUEUE_FLAGS ?=
QUEUE = MAKEFLAGS= go run ./test/queue -targets '$(CI_TARGETS)' -busy '$(BUSY_JOBS)' -test-flags '$(TEST_FLAGS)' $(QUEUE_FLAGS)
quoted = $(foreach word,$(1),'$(word)')

.PHONY: build test gate test-faults test-memory test-race neighbours crowd overload bulk lint bench clean

build: ## Build bin/turntable
	go build -ldflags '-X github.com/turntable-db/turntable/internal/cli.linkedCommit=$(COMMIT)' -o bin/turntable ./cmd/turntable

test: ## Run the Go tests but for the long suites. JOBS chooses other jobs, and JOBS=all is what CI runs
	@$(QUEUE) -- $(call quoted,$(patsubst all,$(ALL_JOBS),$(JOBS)))

gate: ## Run about five minutes of the tests that are nearest to what differs from BASE
	@$(QUEUE) -base '$(BASE)' -- $(call quoted,go $(CASE_JOBS) make)

test-faults: ## Kill, pause and upgrade real processes under load, and make their store fail
	@$(QUEUE) $(FAULT_JOBS)

test-memory: ## Check a node's memory, and its depots beside a client that misbehaves
	@$(QUEUE) $(MEMORY_JOBS)

test-race: ## Run all Go tests with the race detector, in the started processes too
	@$(QUEUE) race

neighbours: build ## Check that no client more than doubles another's p99 (needs a quiet machine)
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -timeout 60m -v ./test/neighbours -timed -length 30s

crowd: build ## Measure 12,000 depots that overload a node, or reconnect (needs Linux, and eight quiet cores)
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -v ./test/crowd -depots 12000 $(CROWD_FLAGS)

overload: build ## Send twice what the store can take for a minute (six minutes)
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -v -timeout 20m ./test/storefaults -run TestTwiceTheLoad -overload

bulk: build ## Measure the rows that a node loads for each second of its CPU (needs Linux)
	TEST_TURNTABLE_BINARY=$(CURDIR)/bin/turntable go test -count=1 -v ./test/bulk -rows 4000000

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
