# Needs Python 3.10 or later, a JDK 17 or later, Maven, Node.js with npm, and Debian's apt for rsyslog and kcat.
KAFKA := .venv-kafka
# Java's producer, and what it needs for logging and compression.
KAFKA_JARS := org.apache.kafka:kafka-clients:4.1.0 org.slf4j:slf4j-api:1.7.36 org.slf4j:slf4j-nop:1.7.36 \
	com.github.luben:zstd-jni:1.5.6-10 org.lz4:lz4-java:1.8.0 org.xerial.snappy:snappy-java:1.1.10.7
# What it needs for OAUTHBEARER, with Jackson.
KAFKA_JARS += org.bitbucket.b_c:jose4j:0.9.6
# Apache Avro's and Google's own encoders.
KAFKA_JARS += org.apache.avro:avro:1.12.1 com.google.protobuf:protobuf-java:4.33.5 \
	$(foreach part,core databind annotations,com.fasterxml.jackson.core:jackson-$(part):2.18.2)
SPARK_KAFKA_JARS := $(foreach part,sql token-provider,org.apache.spark:spark-$(part)-kafka-0-10_2.13:4.1.4) org.apache.commons:commons-pool2:2.12.1
CI_TARGETS += test-kafka

.PHONY: test-kafka bench-kafka bench-formats compare-kafka

test-kafka: build bin/haproxy bin/issuer $(KAFKA)/Client.class $(KAFKA)/bin/kafkago $(KAFKA)/rsyslog $(KAFKA)/registry $(KAFKA)/consumers ## Send to a real cluster, and read from it, with real Kafka clients
	KAFKA_CLASSPATH='$(KAFKA):$(KAFKA)/jars/*' $(KAFKA)/bin/pytest $(PYTEST_FLAGS) test/kafka $(KAFKA_FLAGS)

bench-kafka: build $(KAFKA)/Client.class ## Measure one Java producer with default settings, at cloud latency
	KAFKA_CLASSPATH='$(KAFKA):$(KAFKA)/jars/*' $(KAFKA)/bin/python test/kafka/measure.py

bench-formats: ## Measure Kafka records of each format on three nodes of four cores (needs 24)
	go test ./test/kafka -run '^$$' -bench Formats -benchtime 8000000x

compare-kafka: build $(KAFKA)/broker $(KAFKA)/Client.class $(KAFKA)/bin/kafkago $(KAFKA)/consumers ## Run the consumers' tests on Kafka itself, and count what clients double and lose on both
	KAFKA_BROKER_CLASSPATH='$(KAFKA)/broker/*' KAFKA_CLASSPATH='$(KAFKA):$(KAFKA)/jars/*' $(KAFKA)/bin/pytest $(PYTEST_FLAGS) test/kafka/test_consumers.py test/kafka/test_groups.py -k "not balancer"
	KAFKA_BROKER_CLASSPATH='$(KAFKA)/broker/*' PYTHONPATH=test/cases:test/cases/parts TEST_TURNTABLE_BINARY=bin/turntable $(KAFKA)/bin/python -B test/kafka/own_faults.py
	KAFKA_BROKER_CLASSPATH='$(KAFKA)/broker/*' $(KAFKA)/bin/python test/kafka/compare.py $(KAFKA_FLAGS)

$(KAFKA)/broker: test/kafka/broker.xml $(KAFKA)/installed
	mvn -q -B -f $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$@

# kcat, and Spark's Kafka source. Spark itself is that of readers.mk.
$(KAFKA)/consumers: $(KAFKA)/installed | .venv-readers/installed
	command -v kcat >/dev/null || $(APT_INSTALL) kcat
	for jar in $(SPARK_KAFKA_JARS); do mvn -q -B dependency:copy -Dartifact=$$jar -DoutputDirectory=$(KAFKA)/spark || exit; done
	touch $@

# Apicurio Registry, which has Confluent's API. Confluent's own is not on Maven Central.
$(KAFKA)/registry: $(KAFKA)/installed
	mvn -q -B dependency:copy -Dartifact=io.apicurio:apicurio-registry-app:2.6.13.Final:tar.gz:all -DoutputDirectory=$@.part
	cd $@.part && tar -xzf *.tar.gz && rm *.tar.gz
	mv $@.part $@ && touch $@

$(KAFKA)/bin/kafkago: $(wildcard test/kafka/kafkago/*) $(KAFKA)/installed
	go -C test/kafka/kafkago build -o $(CURDIR)/$@ .

# Debian's packages are only unpacked, since installing them would start a server.
$(KAFKA)/rsyslog: $(KAFKA)/installed
	$(APT_INSTALL) libestr0 libfastjson4 liblognorm5 librdkafka1
	cd $(KAFKA) && apt-get download -qq rsyslog rsyslog-kafka && for deb in rsyslog*.deb; do dpkg -x $$deb unpacked || exit; done
	rm $(KAFKA)/rsyslog*.deb && mv $(KAFKA)/unpacked $@ && touch $@

$(KAFKA)/Client.class: test/kafka/Client.java $(KAFKA)/installed
	javac -cp '$(KAFKA)/jars/*' -d $(KAFKA) $<

$(KAFKA)/installed: test/kafka/requirements.txt mk/kafka.mk
	python3 -m venv --clear $(KAFKA)
	$(KAFKA)/bin/pip install -q -r $<
	npm install --silent --no-save --prefix $(KAFKA) kafkajs@2.2.4
	for jar in $(KAFKA_JARS); do mvn -q -B dependency:copy -Dartifact=$$jar -DoutputDirectory=$(KAFKA)/jars || exit; done
	touch $@
