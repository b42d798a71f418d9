CARGO ?= cargo
# The fault tests run ip and nft, which are not on every user's path.
export PATH := $(PATH):/usr/sbin:/sbin

TARGET_DIR = $(abspath $(or $(CARGO_TARGET_DIR),target))
# The packages to build, if not the workspace's default ones.
PRODUCTS =
E2E = $(CARGO) test --workspace --exclude sheaf-python --test e2e

.PHONY: build check fuzz test test-with-ceph test-ceph test-gluster lint lint-rust lint-python tools clean

# Leaves target/release/sheaf and target/release/libsheaf.so.
build:
	$(CARGO) build --release $(PRODUCTS)

# A few minutes' worth of `make test`, to run while you work.
check: tools
	scripts/test-all lint unit some-seeds save-and-restart

# Everything that must hold before a change is merged. `scripts/test-all PART...` runs some of it.
test: tools
	scripts/test-all

# What CI runs: the same, with test-ceph beside it.
test-with-ceph: tools
	scripts/cephfs install
	scripts/test-all --ceph

# Jobs on a distributed file system with a client for each node. These need root and FUSE. Each
# installs, starts and stops its own file system.
test-ceph test-gluster: test-%:
	$(E2E) --no-run
	scripts/with-file-system $*fs scripts/test-clients $(E2E)

test-ceph: test-paths-ceph

lint: lint-python lint-rust

LINT_DIR = $(TARGET_DIR)
lint-rust: tools
	$(CARGO) fmt --all --check
	$(CARGO) clippy --target-dir $(LINT_DIR) --workspace --all-targets -- -D warnings

lint-python: tools
	scripts/install-python-tools $(VENV)
	scripts/lint-python $(VENV)

tools:
	scripts/install-tools

clean:
	$(CARGO) clean

include bindings/bindings.mk
include bindings/mpiio/mpiio.mk
include bindings/install/install.mk

# Runs each fuzz target for FUZZ_SECONDS, with overflow checks. Needs nightly Rust and cargo-fuzz.
FUZZ_DIR = testing/fuzz/libfuzzer
FUZZ_SECONDS ?= 60
FUZZ_TARGETS ?= $(shell sed -n '/^\[\[bin/{n;s/name = "\(.*\)"/\1/p}' $(FUZZ_DIR)/Cargo.toml)
FUZZ_SANITIZER ?= none
fuzz: $(FUZZ_TARGETS:%=fuzz-%)

fuzz-%:
	$(CARGO) +nightly fuzz run --fuzz-dir $(FUZZ_DIR) --sanitizer $(FUZZ_SANITIZER) --debug-assertions $* -- \
		-max_total_time=$(FUZZ_SECONDS) -max_len=1024 -len_control=0 -timeout=20
