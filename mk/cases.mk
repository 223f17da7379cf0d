# The cases (test/cases), each of which shows one bug from outside. CASES picks some, by subject or by the beginnings of their names.
# Needs Linux and the whole git history. The runner installs the engines and clients of readers.mk, kafka.mk and python.mk if a case needs them.
# In CI each case is a job of the queue, so this target is not among CI_TARGETS.
CASES ?=
CASES_FLAGS ?=
# Most cases wait on timers, but some keep several cores busy or take gigabytes.
CASES_AT_ONCE ?= $(shell echo $$(( $(CORES) / 2 + 1 )))

.PHONY: test-cases list-cases
test-cases: system-tools ## Play the cases, and fail for a bug that a case's header does not expect
	test/cases/run --jobs $(CASES_AT_ONCE) $(CASES_FLAGS) $(CASES)

list-cases: system-tools
	@test/cases/run --list
