.PHONY: test-browser
CI_TARGETS += test-browser

test-browser: tools-test-browser ## Watch the status page in Chromium while a node dies; screenshots go to bin/screenshots
	mkdir -p bin/screenshots
	TEST_SCREENSHOTS=$(CURDIR)/bin/screenshots go test -tags browser -count=1 -v ./test/browser

tools-test-browser:
	command -v chromium >/dev/null || command -v google-chrome >/dev/null || $(APT_INSTALL) chromium fonts-liberation
