# Before the queue starts any job, it makes tools-TARGET for each target that it will run. So no installer
# or compiler runs beside a test, and no two jobs install the same thing. A target may have no such rule.
tools-%: ;

tools-lint: bin/golangci-lint
tools-lint-python: .venv-lint/installed
tools-model: spin
tools-test-alerts: bin/promtool
tools-test-cuts tools-test-cuts-crowded tools-test-independent-short: system-tools
tools-test-dist: dist image-tools .venv-readers/installed
tools-test-kafka: .venv-kafka/Client.class .venv-kafka/bin/kafkago .venv-kafka/rsyslog .venv-kafka/registry .venv-kafka/consumers
tools-test-kafka-programs: .venv-kafka/installed .venv-kafka-programs/installed
tools-test-kit: bin/kit
tools-test-debezium: .venv-connect/installed
tools-test-python: .venv-python/installed
tools-test-readers: system-tools .venv-readers/installed bin/kit bin/reference

.PHONY: system-tools
system-tools:
	@tools/unpack-debian nft=nftables ip=iproute2 ss=iproute2 jq=jq strace=strace >&2
