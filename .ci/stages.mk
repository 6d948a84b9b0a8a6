# The stages of `make test`, which tools/ci runs. See journal/fast-ci.md.

STAGES = build sdk web test-tools lint fuzz enclave tests doctests outside taint

cores := $(shell nproc)
ifeq ($(shell [ $(cores) -ge 8 ] && echo many),many)
    # All stages run at once. Every test waits for `build`, so the other compilers get few jobs, and yield to it.
    MAKEFLAGS += $(if $(filter stage-%,$(MAKECMDGOALS)),-j)
    side_jobs := $(shell echo $$(($(cores) / 8 + 1)))
else
    side_jobs := $(cores)
endif
ASIDE = CARGO_BUILD_JOBS=$(side_jobs) nice
# Most tests wait on a cluster for most of their time.
TESTS_AT_ONCE ?= $(shell echo $$(($(cores) / 2 + 1)))

.PHONY: stage-all $(STAGES) $(STAGES:%=stage-%)
stage-all: $(STAGES:%=stage-%)
$(STAGES:%=stage-%): stage-%:
	tools/ci --stage $*

stage-tests: stage-build stage-sdk stage-web stage-test-tools
stage-doctests stage-outside: stage-build
stage-taint: stage-build stage-enclave
# Last, and alone: a host gives its enclave five seconds to answer, and under Valgrind that takes a core of its own.
stage-taint: $(if $(filter stage-all,$(MAKECMDGOALS)),$(filter-out stage-taint,$(STAGES:%=stage-%)))

# Programs and tests in one command: apart, their libraries get different features, and are compiled twice.
build:
	cargo build --locked --workspace --all-targets --jobs $(cores)

sdk:
	$(ASIDE) tools/build-sdk

web:
	$(ASIDE) tools/phones/web target/web-dist

test-tools:
	$(ASIDE) tools/install tests

# Cargo locks a profile's folder while it builds, so `lint` and `fuzz` have their own.
lint: export CARGO_TARGET_DIR = target/lint
lint:
	cargo fmt --all --check
	$(ASIDE) cargo clippy --locked --workspace --all-targets -- -D warnings
	$(ASIDE) cargo clippy --locked --package fuzz --features libfuzzer -- --cfg fuzzing -D warnings
	$(ASIDE) tools/install lint
	tools/check-layers
	tools/lint/run
	cargo deny --locked check licenses bans sources

fuzz: export CARGO_TARGET_DIR = target/fuzz-build
fuzz:
	rm -rf target/fuzz-check
	SEED=1 RESULTS=target/fuzz-check $(ASIDE) tools/pin $(side_jobs) fuzz/run 5000

# What `taint` checks.
enclave:
	$(ASIDE) tools/build-release --taint-check
	$(ASIDE) tools/build-release

tests:
	cargo nextest run --locked --workspace --test-threads $(TESTS_AT_ONCE)

doctests:
	$(ASIDE) cargo test --locked --workspace --doc --no-fail-fast

outside:
	tools/pin 8 outside/run test

taint:
	tools/install oblivious
	tools/check-oblivious
