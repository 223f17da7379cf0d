# Needs a JDK 17 or later, Maven, and Debian's apt for Postgres.
CONNECT := .venv-connect
CI_TARGETS += test-debezium

.PHONY: test-debezium

test-debezium: $(CONNECT)/installed ## Copy a changing table from Postgres with Debezium, while nodes are killed
	go test -tags debezium -count=1 ./test/keyed -run Debezium -connect $(CURDIR)/$(CONNECT) $(DEBEZIUM_FLAGS)

$(CONNECT)/installed: test/keyed/connect.xml
	ls /usr/lib/postgresql/*/bin/postgres >/dev/null 2>&1 || $(APT_INSTALL) postgresql
	rm -rf $(CONNECT) && mvn -q -B -f $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$(CONNECT)
	touch $@
