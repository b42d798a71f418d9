CARGO ?= cargo
# The fault tests run ip and nft, which are not on every user's path.
export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: build test lint tools clean

# Leaves target/release/sheaf and target/release/libsheaf.so.
build:
	$(CARGO) build --release

# Everything that must hold before a change is merged.
test: lint
	$(CARGO) test --workspace --no-fail-fast

lint: tools
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets -- -D warnings

tools:
	scripts/install-tools

clean:
	$(CARGO) clean
