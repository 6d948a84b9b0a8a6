# The stages of `make test`, which tools/ci runs. See journal/three-lanes.md.

STAGES = build sdk web test-tools lint fuzz enclave doctests computing waiting deadlines outside taint

cores := $(shell nproc)
ifeq ($(shell [ $(cores) -ge 8 ] && echo many),many)
    # The six stages that compile run at once, and share the cores. None of them keeps all its jobs busy.
    MAKEFLAGS += $(if $(filter stage-%,$(MAKECMDGOALS)),-j)
    build_jobs := $(shell echo $$(($(cores) * 5 / 8)))
    side_jobs := $(shell echo $$(($(cores) / 8 + 2)))
else
    build_jobs := $(cores)
    side_jobs := $(cores)
endif
ASIDE = CARGO_BUILD_JOBS=$(side_jobs) nice
# Most tests of the lane `waiting` keep about half a core busy. The rest is for bursts.
TESTS_AT_ONCE ?= $(cores)

.PHONY: stage-all $(STAGES) $(STAGES:%=stage-%)
stage-all: $(STAGES:%=stage-%)
$(STAGES:%=stage-%): stage-%:
	tools/ci --stage $*

stage-waiting stage-deadlines: stage-build stage-sdk stage-web stage-test-tools
stage-computing: stage-build stage-test-tools
stage-doctests stage-outside: stage-build
stage-taint: stage-build stage-enclave
ifneq ($(filter stage-all,$(MAKECMDGOALS)),)
# Servers keep real time, so none runs beside a compiler, or beside a test that only computes.
stage-waiting: stage-lint stage-fuzz stage-enclave stage-doctests stage-computing
# These three take cores of their own. One thread carries every link of `outside`, and an enclave under Valgrind has five
# seconds to answer.
stage-deadlines stage-outside stage-taint: stage-waiting
endif

# Programs and tests in one command: apart, their libraries get different features, and are compiled twice.
build:
	cargo build --locked --workspace --all-targets --jobs $(build_jobs)

# Handsets have an older Rust than servers, and share crates with them.
sdk:
	$(ASIDE) tools/build-sdk
	$(ASIDE) tools/phones/cargo aarch64-linux-android check --profile phone --package sdk

web:
	$(ASIDE) tools/phones/web target/phones/web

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
	tools/check-docs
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

doctests:
	$(ASIDE) cargo test --locked --workspace --doc --no-fail-fast

# The three lanes of .config/nextest.toml.
LANE = cargo nextest run --locked --workspace --profile $@

computing:
	$(LANE) -E 'group(computing)' --test-threads $(build_jobs)

waiting:
	$(LANE) -E 'not (group(computing) | group(deadlines))' --test-threads $(TESTS_AT_ONCE)

deadlines:
	$(LANE) -E 'group(deadlines)' --test-threads $(cores)

outside:
	tools/own-cores 8 outside/run test

taint:
	tools/install oblivious
	tools/own-cores 4 tools/check-oblivious
