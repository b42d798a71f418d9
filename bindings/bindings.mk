# The tests of the Fortran and Python bindings. Included by the Makefile.

VENV = $(TARGET_DIR)/venv

.PHONY: python-package test-bindings

# Builds the Python package into an environment of its own. It has its own target folder too, since
# its features differ and it would replace the libsheaf.so that other tests are using.
python-package: tools
	scripts/install-python-tools $(VENV)
	VIRTUAL_ENV=$(VENV) $(VENV)/bin/maturin develop --quiet --target-dir $(TARGET_DIR)/python \
		--manifest-path bindings/python/Cargo.toml
	$(VENV)/bin/mypy --strict --cache-dir $(TARGET_DIR)/mypy bindings/python/sheaf examples/arrays.py

# Against what is installed, as a user would have it, but in a build that has the fault hooks.
test-bindings: tools python-package
	scripts/install-torch $(TARGET_DIR)/torch
	$(MAKE) install install-debug PROFILE=dev PREFIX=$(TARGET_DIR)/installed DESTDIR= \
		FFLAGS="-O2 -std=f2018 -Wall -Werror"
	$(CARGO) build $(PRODUCTS) --example arrays --example checkpoint
	SHEAF_PREFIX=$(TARGET_DIR)/installed $(VENV)/bin/python -m unittest discover -v -s bindings/tests
