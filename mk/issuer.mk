# An imitated OpenID Connect issuer, for the tests of real clients. Needs only Go.
bin/issuer: $(wildcard test/issuer/*.go test/issuer/serve/*.go)
	go build -o $@ ./test/issuer/serve
