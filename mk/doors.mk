# Needs Linux, and what readers.mk needs. It is not among CI_TARGETS, since it is for timing.
DOORS_FLAGS ?=

.PHONY: doors
doors: build .venv-readers/installed ## Time each feature through each interface, and check every answer
	go build -o bin/godoors ./test/doors/godoors
	PYTHONPATH=python:test/readers:test/cases .venv-readers/bin/python -B test/doors/time_doors.py $(DOORS_FLAGS)
