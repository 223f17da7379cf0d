.PHONY: test-alerts
CI_TARGETS += test-alerts

test-alerts: bin/promtool ## Play made-up troubles to the alert rules
	bin/promtool test rules deploy/prometheus/alerts_test.yml

# Debian's package is only unpacked, since installing it would start a server.
bin/promtool:
	mkdir -p bin/prometheus
	if command -v promtool >/dev/null; then ln -s "$$(command -v promtool)" $@; else \
		cd bin/prometheus && (apt-get download -qq prometheus || (flock $(CURDIR)/Makefile apt-get update -qq && apt-get download -qq prometheus)) && \
		dpkg -x prometheus_*.deb . && mv usr/bin/promtool ..; fi
	rm -r bin/prometheus

# Likewise. Only the libraries that it needs are installed.
bin/haproxy:
	mkdir -p bin/haproxy.d
	if command -v haproxy >/dev/null; then ln -s "$$(command -v haproxy)" $@; else \
		flock Makefile apt-get update -qq && \
		$(APT_INSTALL) $$(apt-cache depends haproxy | awk '$$1 == "Depends:" && $$2 ~ /^lib/ {print $$2}') && \
		cd bin/haproxy.d && apt-get download -qq haproxy && dpkg -x haproxy_*.deb . && mv usr/sbin/haproxy ..; fi
	rm -r bin/haproxy.d
