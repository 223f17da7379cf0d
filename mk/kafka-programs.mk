# Needs what kafka.mk does.
KAFKA_PROGRAMS := .venv-kafka-programs
CI_TARGETS += test-kafka-programs

.PHONY: test-kafka-programs

test-kafka-programs: build .venv-kafka/installed $(KAFKA_PROGRAMS)/installed ## Run Kafka's tools, MirrorMaker, Connect and Streams on a cluster and on Kafka itself
	KAFKA_BROKER_CLASSPATH='$(CURDIR)/$(KAFKA_PROGRAMS)/*' .venv-kafka/bin/pytest $(PYTEST_FLAGS) test/kafka/programs.py $(KAFKA_FLAGS)

$(KAFKA_PROGRAMS)/installed: test/kafka/programs.xml
	rm -rf $(KAFKA_PROGRAMS) && mvn -q -B -f $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$(KAFKA_PROGRAMS)
	touch $@
