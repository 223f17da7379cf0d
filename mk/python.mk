CI_TARGETS += test-python

.PHONY: test-python
test-python: build .venv-python/installed ## Test the Python client against a real cluster
	.venv-python/bin/pytest $(PYTEST_FLAGS) python/tests

.venv-python/installed: python/pyproject.toml
	python3 -m venv .venv-python
	.venv-python/bin/pip install --quiet --editable './python[test]'
	touch $@
