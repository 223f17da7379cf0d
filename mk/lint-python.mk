# Needs Python 3.10 or later, and the whole git history. The Python files of this commit are not held to these checks.
LINTED_SINCE := 52f489f5
NEW_PYTHON = $(shell git diff --name-only --find-renames --diff-filter=A $(LINTED_SINCE) -- '*.py'; git ls-files --others --exclude-standard '*.py')
NEW_PYTHON_SOURCE = $(filter-out test/% python/tests/%,$(NEW_PYTHON)) $(filter test/doors/%,$(NEW_PYTHON))
CI_TARGETS += lint-python

.PHONY: lint-python
lint-python: .venv-lint/installed ## Check new Python files with ruff, and those that are no tests with mypy too
	@git cat-file -e $(LINTED_SINCE)
	@$(if $(NEW_PYTHON),.venv-lint/bin/ruff check --no-cache $(NEW_PYTHON))
	$(if $(NEW_PYTHON_SOURCE),.venv-lint/bin/mypy --cache-dir=bin/mypy --disallow-untyped-defs --follow-imports=silent --ignore-missing-imports $(NEW_PYTHON_SOURCE))

.venv-lint/installed: tools/requirements.txt
	python3 -m venv --clear .venv-lint
	.venv-lint/bin/pip install -q -r $<
	touch $@
