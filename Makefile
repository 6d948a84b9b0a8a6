# rustup installs here, and a shell that was already open does not know it.
export PATH := $(PATH):$(HOME)/.cargo/bin

.PHONY: demo test planted-bugs release tools

# A cluster, a few jobs and a day of phones, on this machine.
demo: release
	target/release/tally demo

# Tests launch both binaries, so they are built first.
test:
	@tools/install tests
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	cargo build --locked --workspace
	cargo test --locked --workspace --no-fail-fast

# Plants each bug of planted-bugs/ in a scratch copy, and demands that it is caught. See docs/accidents.md.
planted-bugs: tools
	planted-bugs/run

# target/release/tally and target/release/tally-aggregator.
release: tools
	cargo build --locked --release --bin tally --bin tally-aggregator

tools:
	@tools/install
