# Needs Python 3.10 or later, and Postgres installed (not running). See docs/performance.md.
RIVALS := .venv-rivals

.PHONY: rivals

rivals: build $(RIVALS)/installed ## Compare with Iceberg, Delta Lake and DuckLake
	go build -o bin/delay ./rivals/delay
	PYTHONPATH=test/readers $(RIVALS)/bin/python rivals/compare.py $(RIVALS_FLAGS)

$(RIVALS)/installed: rivals/requirements.txt
	python3 -m venv --clear $(RIVALS)
	$(RIVALS)/bin/pip install -q -r $<
	touch $@
