# The stages of `make test`, which tools/ci runs. See journal/fast-ci.md.

STAGES = build sdk test-tools lint fuzz enclave tests doctests outside taint

cores := $(shell nproc)
ifeq ($(shell [ $(cores) -ge 8 ] && echo many),many)
    # The five stages that compile run at once, and share the cores. None of them keeps all its jobs busy.
    MAKEFLAGS += $(if $(filter stage-%,$(MAKECMDGOALS)),-j)
    build_jobs := $(shell echo $$(($(cores) * 5 / 8)))
    side_jobs := $(shell echo $$(($(cores) / 8 + 2)))
else
    build_jobs := $(cores)
    side_jobs := $(cores)
endif
ASIDE = CARGO_BUILD_JOBS=$(side_jobs) nice
# A place stands for about one busy core (.config/nextest.toml). The other cores are for bursts.
TESTS_AT_ONCE ?= $(shell echo $$((($(cores) * 3 + 2) / 4)))

.PHONY: stage-all $(STAGES) $(STAGES:%=stage-%)
stage-all: $(STAGES:%=stage-%)
$(STAGES:%=stage-%): stage-%:
	tools/ci --stage $*

stage-tests: stage-build stage-sdk stage-test-tools
stage-doctests stage-outside: stage-build
stage-taint: stage-build stage-enclave
ifneq ($(filter stage-all,$(MAKECMDGOALS)),)
# Servers keep real time, so none runs beside a compiler.
stage-tests stage-outside: stage-sdk stage-test-tools stage-lint stage-fuzz stage-enclave stage-doctests
# These two need quiet cores. One thread carries every link of `outside`, and an enclave under Valgrind has five seconds
# to answer. So they come last, and run side by side only if each can have eight of its own.
stage-outside stage-taint: stage-tests
stage-taint: $(shell [ $(cores) -ge 16 ] || echo stage-outside)
endif

# Programs and tests in one command: apart, their libraries get different features, and are compiled twice.
build:
	cargo build --locked --workspace --all-targets --jobs $(build_jobs)

sdk:
	$(ASIDE) tools/build-sdk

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
	tools/pin --first 8 outside/run test

taint:
	tools/install oblivious
	tools/check-oblivious
