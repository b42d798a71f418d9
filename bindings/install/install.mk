# Installing, and what is handed to those who install. Included by the Makefile. See docs/install.md.

PREFIX ?= /usr/local
PROFILE ?= release
ifeq ($(origin FC),default)
FC = gfortran
endif
FFLAGS ?= -O2
OBJCOPY ?= objcopy

BUILT = $(TARGET_DIR)/$(PROFILE:dev=debug)
# What is installed, before its debug information is taken out.
STAGED = $(BUILT)/staged
ROOT = $(DESTDIR)$(abspath $(PREFIX))
VERSION = $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
# The C interface is only ever added to, so the number stays.
SONAME = libsheaf.so.0
STAGED_FILES = bin/sheaf lib/$(SONAME) $(MPIS:%=lib/libsheaf_mpiio_%.so)

# Installs the template $(1) as $(2).
fill = mkdir -p "$(ROOT)/$(dir $(2))" && sed 's|@PREFIX@|$(abspath $(PREFIX))|; s|@VERSION@|$(VERSION)|' \
	bindings/install/$(1) > "$(ROOT)/$(2)"

.PHONY: stage install install-c install-fortran install-debug dist wheel

# Under sudo there is often no cargo, and then this takes what `make` has built.
#
# Cargo's libsheaf.so has no SONAME: a program that is linked against it would otherwise look for a
# file that Cargo does not make. So the library is linked again, from an archive that has all of it.
# That also gives it the reserve for small allocations.
stage:
	$(if $(shell command -v $(CARGO)),$(CARGO) build --profile $(PROFILE) $(PRODUCTS))
	install -D -t $(STAGED)/bin $(BUILT)/sheaf
	mkdir -p $(STAGED)/lib
	$(CC) -shared -o $(STAGED)/lib/$(SONAME) $(patsubst %,-u %,$(file < bindings/install/symbols.txt)) \
		-std=gnu11 -O2 -fPIC bindings/mpiio/shim/reserve.c $(BUILT)/libsheaf_mpiio.a -lpthread -ldl -lm $(MPIIO_LINKING) \
		-Wl,--version-script=bindings/install/exports.map,--gc-sections,--no-undefined,--build-id,-soname,$(SONAME)
	$(call link_mpiio,$(BUILT),$(STAGED)/lib,-Xlinker --build-id -Xlinker -soname=libsheaf_mpiio_$$mpi.so)

# The Fortran module is left out if there is no $(FC), and the MPI-IO layer if there is no MPI.
install: install-c $(if $(shell command -v $(FC)),install-fortran)
	@echo "Installed in $(ROOT), $(if $(strip $(MPIS)),with the MPI-IO layer for: $(strip $(MPIS)),without the MPI-IO layer. \
		For that, add MPIS=name MPICC=/path/to/mpicc)"

# `install` unlinks the old file first, so jobs that are running keep theirs.
install-c: stage
	for file in $(STAGED_FILES); do install -D -s $(STAGED)/$$file "$(ROOT)/$$file" || exit; done
	ln -sf $(SONAME) "$(ROOT)/lib/libsheaf.so"
	install -D -t "$(ROOT)/include" -m 644 include/sheaf.h include/sheaf_mpi.h
	install -D -t "$(ROOT)/share/sheaf" -m 644 bindings/fortran/sheaf.f90 bindings/fortran/sheaf_mpi.f90
	$(call fill,sheaf.pc,lib/pkgconfig/sheaf.pc)
	$(call fill,SheafConfig.cmake,lib/cmake/Sheaf/SheafConfig.cmake)
	$(call fill,SheafConfigVersion.cmake,lib/cmake/Sheaf/SheafConfigVersion.cmake)
	$(call fill,modulefile,share/modulefiles/sheaf/$(VERSION))

install-fortran:
	mkdir -p $(BUILT)/fortran
	cd $(BUILT)/fortran && $(FC) $(FFLAGS) -fPIC -c $(CURDIR)/bindings/fortran/sheaf.f90 \
		&& $(AR) rcs libsheaf_fortran.a sheaf.o
	install -D -t "$(ROOT)/lib" -m 644 $(BUILT)/fortran/libsheaf_fortran.a
	install -D -t "$(ROOT)/include/sheaf" -m 644 $(BUILT)/fortran/sheaf.mod
	$(call fill,sheaf-fortran.pc,lib/pkgconfig/sheaf-fortran.pc)

# Puts each file's symbols and line tables in .debug/ beside it, where gdb, perf and Rust's backtraces look.
install-debug: install-c
	for file in $(STAGED_FILES); do \
		debug="$(ROOT)/$$(dirname $$file)/.debug/$$(basename $$file).debug"; \
		mkdir -p "$$(dirname "$$debug")" \
			&& $(OBJCOPY) --only-keep-debug $(STAGED)/$$file "$$debug" \
			&& $(OBJCOPY) --add-gnu-debuglink="$$debug" "$(ROOT)/$$file" || exit; \
	done

DIST ?= dist

# Leaves dist/sheaf-VERSION.tar.gz, which has the last commit and every crate, and builds without a network.
dist:
	mkdir -p $(DIST)
	set -e; scratch=$$(mktemp -d); trap 'rm -rf "$$scratch"' EXIT; \
		git archive --prefix=sheaf-$(VERSION)/ HEAD | tar -x -C "$$scratch"; \
		(cd "$$scratch"/sheaf-$(VERSION) && mkdir .cargo && $(CARGO) vendor --locked --respect-source-config > vendored.toml && mv vendored.toml .cargo/config.toml); \
		tar -czf $(DIST)/sheaf-$(VERSION).tar.gz -C "$$scratch" sheaf-$(VERSION)

# Leaves a wheel in dist/ that has the command too, for any Linux with this glibc or a later one.
GLIBC ?= 2.28
wheel:
	python3 -m pip wheel --no-deps --wheel-dir $(DIST) --config-settings glibc=$(GLIBC) .
