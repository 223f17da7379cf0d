# `make test` and `make lint` need only Go. Checks that need more (a model checker, outside
# readers, a browser, a firewall) each have a file in mk/, whose target installs what it
# needs and adds itself to CI_TARGETS.

BENCH_FLAGS ?=
# The data of the tests that pass would take 4 GB.
PYTEST_FLAGS := -q -p no:cacheprovider -o tmp_path_retention_policy=failed
CI_TARGETS := lint

COMMIT = $(shell git describe --always --dirty --abbrev=40 --exclude '*' 2>/dev/null)
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# tools/unpack-debian puts the programs that this machine lacks here.
export PATH := $(PATH):$(CURDIR)/bin/debian/path
# Followed by Debian packages. Targets run side by side, and apt fails beside itself, or after an interrupted run.
APT_INSTALL := flock Makefile sh -c 'dpkg --configure --pending && apt-get update -qq && apt-get install -qq -y --no-install-recommends "$$@"' install
ifdef TEST_WITHOUT_APT
APT_INSTALL := sh -c 'echo "the merge tier may not install $$*" >&2; exit 1' install
endif

# The tests run as jobs of one queue, in three tiers. test/queue/README.md explains their names, and what each tier is for.
FAULT_JOBS := go/test/faults go/test/storefaults go/test/upgrade
MEMORY_JOBS := go/test/memory go/test/neighbours
QUICK_JOBS := go -go/test go/test/docs go/test/guarantees go/test/queue go/test/e2e
# These are state machines and encodings that start no goroutine, so the detector can find nothing in them.
PURE := internal/write/machine internal/write/commit internal/write/upload internal/write/turn internal/cluster/member internal/format/pb
MERGE_JOBS := go -go/test/neighbours race -race/test $(addprefix -race/,$(PURE)) make/lint make/lint-python make/model make/test-cuts make/test-independent-short
# So many seconds of one core go to the cases that are nearest to the change.
MERGE_CASE_WORK := 5000
RELEASE_JOBS := go race cases make
# These assert no deadline and use every core that they get, so they are kept off the cores of the others.
BUSY_JOBS := */test/sim make/lint* make/model make/sim
JOBS ?= $(if $(filter true,$(RACE)),race,$(QUICK_JOBS))
# A change is what differs from main. On main itself, it is the commits of the day before the last.
BASE ?= $(shell if git merge-base --is-ancestor HEAD main 2>/dev/null || ! git cat-file -e main 2>/dev/null; \
	then git rev-list -1 --first-parent --before=$$(($$(git log -1 --format=%ct) - 86400)) HEAD | grep . || echo HEAD; else echo main; fi)
TEST_FLAGS ?=
QUEUE_FLAGS ?=
QUEUE = MAKEFLAGS= go run ./test/queue -targets '$(CI_TARGETS)' -busy '$(BUSY_JOBS)' -test-flags '$(TEST_FLAGS)' $(QUEUE_FLAGS)
quoted = $(foreach word,$(1),'$(word)')

.PHONY: build test release soak gate test-faults test-memory test-race neighbours crowd overload bulk lint bench clean

build: ## Build bin/turntable
	go build -ldflags '-X github.com/turntable-db/turntable/internal/cli.linkedCommit=$(COMMIT)' -o bin/turntable ./cmd/turntable

ifeq ($(JOBS),merge)
# The merge tier installs no package: an interrupted dpkg fails every later run.
test: export TEST_WITHOUT_APT = 1
test:
	@$(QUEUE) -base '$(BASE)' -work $(MERGE_CASE_WORK) -always '$(MERGE_JOBS)' -- $(call quoted,$(MERGE_JOBS) cases -cases/long)
else
test: ## Run the tests that a laptop finishes in ten minutes. JOBS chooses other jobs, and JOBS=merge is what CI runs
	@$(QUEUE) -- $(call quoted,$(JOBS))
endif

release: ## Run every test, which a release needs
	@$(QUEUE) -- $(RELEASE_JOBS)

soak: ## Run JOBS 50 times, side by side, as a new test on real processes must pass
	@$(QUEUE) -repeat 50 -- $(call quoted,$(JOBS))

gate: ## Run about five minutes of the tests that are nearest to what differs from BASE
	@$(QUEUE) -base '$(BASE)' -- $(call quoted,go cases -cases/long make)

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
