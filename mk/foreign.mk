# Not in CI_TARGETS: building SeaweedFS takes about ten minutes of CPU. Run it after any change
# to how the store or the catalog is spoken to.
.PHONY: test-foreign
test-foreign: bin/foreign-weed bin/foreign-etcd ## Run a cluster on SeaweedFS and a stock etcd, both built from source
	TEST_WEED=$(CURDIR)/bin/foreign-weed TEST_ETCD=$(CURDIR)/bin/foreign-etcd \
		go test -tags foreign -count=1 -v ./test/foreign

bin/foreign-weed: tools/foreign/go.mod
	go -C tools/foreign build -buildvcs=false -o ../../$@ github.com/seaweedfs/seaweedfs/weed

bin/foreign-etcd: tools/foreign/go.mod
	go -C tools/foreign build -buildvcs=false -o ../../$@ go.etcd.io/etcd/server/v3
