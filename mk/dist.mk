# `make dist` needs git, and Python with pip. Its test needs Linux, root, and what mk/readers.mk needs, for the README's DuckDB.
# A release has one version, which is written down only in the Python client's pyproject.toml.
DIST_VERSION = $(shell sed -n 's/^version = "\(.*\)"$$/\1/p' python/pyproject.toml)
DIST_TEST = PYTHONPATH=test/readers .venv-readers/bin/pytest $(PYTEST_FLAGS) test/dist
CI_TARGETS += test-dist

.PHONY: dist test-dist image-tools
dist: ## Build the release in bin/dist: archives, container images, the wheel and their checksums
	go -C tools build -buildvcs=false -o ../bin/make-dist ./dist
	rm -rf bin/dist
	nice bin/make-dist -version '$(DIST_VERSION)' -commit '$(COMMIT)' -out bin/dist

# In the queue, tools-test-dist has compiled everything already, so this build only links and packs.
# The image can't see the locks on ports that other tests hold, so it gets a network of its own.
test-dist: dist image-tools .venv-readers/installed ## Run the README's commands from the release's archive and image, and use its wheel
	$(DIST_TEST) -k 'not from_the_image'
	unshare --net sh -c 'ip link set lo up && $(DIST_TEST) -k from_the_image'

image-tools:
	@tools/unpack-debian skopeo=skopeo umoci=umoci jq=jq ip=iproute2 >&2
