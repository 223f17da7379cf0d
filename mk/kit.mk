# Needs Java 17 or later, and Maven.
CI_TARGETS += test-kit

.PHONY: test-kit
test-kit: bin/kit ## Run Apache Iceberg's REST Compatibility Kit against /iceberg/rw
	TEST_KIT_JARS=$(CURDIR)/bin/kit go test -tags kit -count=1 -v ./test/kit

bin/kit: test/kit/pom.xml
bin/reference: test/readers/reference/pom.xml
bin/kit bin/reference:
	rm -rf $@ $@.part
	mvn -q -B -f $< dependency:copy-dependencies -DoutputDirectory=$(CURDIR)/$@.part
	mv $@.part $@
