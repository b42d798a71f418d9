# Installing, and the tests of the Fortran and Python bindings. Included by the Makefile.

PREFIX ?= /usr/local
PROFILE ?= release
ifeq ($(origin FC),default)
FC = gfortran
endif
FFLAGS ?= -O2

TARGET_DIR = $(abspath $(or $(CARGO_TARGET_DIR),target))
BUILT = $(TARGET_DIR)/$(PROFILE:dev=debug)
ROOT = $(DESTDIR)$(abspath $(PREFIX))
VERSION = $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
VENV = $(TARGET_DIR)/venv

# Installs the template $(1) in the folder $(2).
fill = mkdir -p $(ROOT)/$(2) && sed 's|@PREFIX@|$(abspath $(PREFIX))|; s|@VERSION@|$(VERSION)|' \
	bindings/install/$(1) > $(ROOT)/$(2)/$(1)

.PHONY: install install-c install-fortran python-package test-bindings

# The Fortran module is left out if there is no $(FC).
install: install-c $(if $(shell command -v $(FC)),install-fortran)

# Under sudo there is often no cargo, and then this installs what `make` has built.
install-c:
	$(if $(shell command -v $(CARGO)),$(CARGO) build --profile $(PROFILE) $(PRODUCTS))
	install -D -t $(ROOT)/bin $(BUILT)/sheaf
	install -D -t $(ROOT)/lib $(BUILT)/libsheaf.so
	install -D -t $(ROOT)/include -m 644 include/sheaf.h include/sheaf_mpi.h
	install -D -t $(ROOT)/share/sheaf -m 644 bindings/fortran/sheaf.f90 bindings/fortran/sheaf_mpi.f90
	$(call fill,sheaf.pc,lib/pkgconfig)
	$(call fill,SheafConfig.cmake,lib/cmake/Sheaf)
	$(call fill,SheafConfigVersion.cmake,lib/cmake/Sheaf)

install-fortran:
	mkdir -p $(BUILT)/fortran
	cd $(BUILT)/fortran && $(FC) $(FFLAGS) -fPIC -c $(CURDIR)/bindings/fortran/sheaf.f90 \
		&& $(AR) rcs libsheaf_fortran.a sheaf.o
	install -D -t $(ROOT)/lib -m 644 $(BUILT)/fortran/libsheaf_fortran.a
	install -D -t $(ROOT)/include/sheaf -m 644 $(BUILT)/fortran/sheaf.mod
	$(call fill,sheaf-fortran.pc,lib/pkgconfig)

# Builds the Python package into an environment of its own. It has its own target folder too, since
# its features differ and it would replace the libsheaf.so that other tests are using.
python-package: tools
	scripts/install-python-tools $(VENV)
	VIRTUAL_ENV=$(VENV) $(VENV)/bin/maturin develop --quiet --target-dir $(TARGET_DIR)/python \
		--manifest-path bindings/python/Cargo.toml
	$(VENV)/bin/mypy --strict --cache-dir $(TARGET_DIR)/mypy bindings/python/sheaf examples/arrays.py

# Against what is installed, as a user would have it, but in a build that has the fault hooks.
test-bindings: tools python-package
	$(MAKE) install PROFILE=dev PREFIX=$(TARGET_DIR)/installed DESTDIR= \
		FFLAGS="-O2 -std=f2018 -Wall -Werror"
	$(CARGO) build $(PRODUCTS) --example arrays --example checkpoint
	SHEAF_PREFIX=$(TARGET_DIR)/installed $(VENV)/bin/python -m unittest discover -v -s bindings/tests
