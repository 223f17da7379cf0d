# The protocol's model (spec/). It needs spin and a C compiler.
CI_TARGETS += model

.PHONY: model model-deep spin
model: spin ## Check the model, and that it fails without each of its guards
	nice spec/check

model-deep: spin ## Check the model's larger configurations
	JOBS=1 MEMORY_MB=20000 spec/check spec/configurations-deep

spin:
	@command -v spin >/dev/null || $(APT_INSTALL) spin gcc libc6-dev
