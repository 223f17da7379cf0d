# Needs Python 3.10 or later, Java 17 or later, Maven, and curl.
ICEBERG_VERSION := 1.12.0
ICEBERG_JARS := iceberg-spark-runtime-4.1_2.13 iceberg-aws-bundle
READERS := .venv-readers
# The tests mostly wait for epochs to pass. Each worker has clusters and a Spark of its own.
READERS_AT_ONCE ?= $(shell echo $$(( $(CORES) / 6 + 1 )))
CI_TARGETS += test-readers

.PHONY: test-readers

test-readers: build $(READERS)/installed bin/issuer bin/kit bin/reference ## Read a real cluster with PyIceberg, DuckDB, Spark and ClickHouse, and run the README's commands
	command -v jq >/dev/null || $(APT_INSTALL) jq
	ICEBERG_JARS=$(READERS)/jars $(READERS)/bin/pytest $(PYTEST_FLAGS) -n $(READERS_AT_ONCE) --dist loadgroup test/readers $(READERS_FLAGS)

$(READERS)/installed: test/readers/requirements.txt mk/readers.mk
	python3 -m venv --clear $(READERS)
	$(READERS)/bin/pip install -q -r $<
	for jar in $(ICEBERG_JARS); do \
		mvn -q -B dependency:copy -Dartifact=org.apache.iceberg:$$jar:$(ICEBERG_VERSION) \
			-DoutputDirectory=$(READERS)/jars || exit; \
	done
	touch $@
