# Needs Python 3.10 or later, and Postgres installed (not running). See docs/performance.md.
RIVALS := .venv-rivals
PEERS_CLIENT_CORES ?= 16-31

.PHONY: rivals peers

rivals: build $(RIVALS)/installed ## Compare with Iceberg, Delta Lake and DuckLake
	go build -o bin/delay ./rivals/delay
	PYTHONPATH=test/readers $(RIVALS)/bin/python rivals/compare.py $(RIVALS_FLAGS)

$(RIVALS)/installed: rivals/requirements.txt
	python3 -m venv --clear $(RIVALS)
	$(RIVALS)/bin/pip install -q -r $<
	touch $@

# Needs Linux, a JDK 17 or later, Maven, and Debian's apt for Postgres.
peers: build bin/kafka-broker ## Compare with Apache Kafka and replicated Postgres (needs a quiet machine with 32 cores)
	ls /usr/lib/postgresql/*/bin/postgres >/dev/null 2>&1 || $(APT_INSTALL) postgresql
	go build -o bin/peers ./rivals/peers
	taskset -c $(PEERS_CLIENT_CORES) bin/peers $(PEERS_FLAGS)

bin/kafka-broker: test/kafka/broker.xml
	rm -rf $@ && mvn -q -B -f $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$@.part && mv $@.part $@
