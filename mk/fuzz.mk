# The fuzzers, which `make test` runs only on their seeds. This needs only Go.
FUZZ_TIME ?= 30s

.PHONY: fuzz
fuzz: ## Run each fuzzer for FUZZ_TIME, one after another
	git grep -E '^func Fuzz' -- 'internal/*_test.go' 'client/*_test.go' | sed -E 's|/[^/]*:func (\w+).*| \1|' | \
		while read -r package name; do go test ./$$package -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZ_TIME) || exit; done
