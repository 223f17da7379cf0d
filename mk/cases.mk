# The cases (test/cases), each of which shows one bug from outside. CASES picks some, by subject or by the beginnings of their names.
# Needs Linux and the whole git history. The runner installs the engines and clients of readers.mk, kafka.mk and python.mk if a case needs them.
# Many cases assert deadlines, so .ci/run gives them the machine to themselves, and they are not among CI_TARGETS.
CASES ?=
CASES_FLAGS ?=
# Most cases wait on timers, but some keep several cores busy or take gigabytes.
CASES_AT_ONCE ?= $(shell echo $$(( $(CORES) / 2 + 1 )))

.PHONY: test-cases
test-cases: ## Play the cases, and fail for a bug that a case's header does not expect
	command -v nft >/dev/null && command -v ip >/dev/null && command -v ss >/dev/null && command -v strace >/dev/null && command -v python3 >/dev/null || \
		$(APT_INSTALL) nftables iproute2 strace python3
	test/cases/run --jobs $(CASES_AT_ONCE) $(CASES_FLAGS) $(CASES)
