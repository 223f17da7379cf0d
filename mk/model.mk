# The protocol's model (spec/). It needs spin and a C compiler.
CI_TARGETS += model

.PHONY: model model-deep model-whole spin
model: spin ## Check the model, and that it fails without each of its guards
	nice spec/check

model-deep: spin ## Check the model's larger configurations
	SEARCHES=1 MEMORY_MB=20000 spec/check spec/configurations-deep

model-whole: spin ## Check the largest of them without CUT_OFF, in 38 GB
	MEMORY_MB=44000 spec/check --one shared holds DISSENTERS=1 EVICTIONS=1 PROMPT_ACKS=1 VICTIMS=2

spin:
	@tools/unpack-debian spin=spin
