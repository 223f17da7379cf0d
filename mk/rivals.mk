# Needs Linux, Python 3.10 or later, Java 17 or later, Maven, and Postgres or Debian's apt. See docs/rivals.md.
RIVALS := .venv-rivals

.PHONY: rivals build-rivals

rivals: build-rivals ## Compare with Kafka, Postgres, ClickHouse, Iceberg, Delta Lake and DuckLake
	@PYTHONPATH=$(CURDIR)/rivals:$(CURDIR)/test/readers RIVALS_JARS=$(CURDIR)/$(RIVALS)/jars $(RIVALS)/bin/python rivals/compare.py $(RIVALS_FLAGS)

build-rivals: build $(RIVALS)/installed
	go build -o bin/rivals-driver ./rivals/driver

$(RIVALS)/installed: rivals/requirements.txt rivals/pom.xml
	command -v initdb || ls /usr/lib/postgresql/*/bin/initdb || $(APT_INSTALL) postgresql
	python3 -m venv --clear $(RIVALS)
	$(RIVALS)/bin/pip install -q -r $<
	mvn -q -B -f rivals/pom.xml dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$(RIVALS)/jars
	touch $@
