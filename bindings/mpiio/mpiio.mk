# MPI-IO: one library for each MPI, made of the shim and the crate. See docs/mpiio.md.

MPIS ?= $(foreach mpi,openmpi mpich,$(if $(shell command -v mpicc.$(mpi)),$(mpi)))
# How many classes of tests run at once. Each has a few ranks that spin while they wait.
MPIIO_JOBS ?= $(shell jobs=$$(($$(nproc) / 4)); echo $$((jobs > 4 ? jobs : 4)))
MPIIO_PYTHON = SHEAF_BUILD=$(TARGET_DIR)/debug PYTHONPATH=bindings/mpiio/tests /usr/bin/python3
MPIIO_SHIM := $(wildcard bindings/mpiio/shim/*.c)
# See shim/reserve.c.
MPIIO_LINKING := -Wl,--wrap=malloc,--wrap=calloc,--wrap=realloc,--wrap=posix_memalign,--wrap=free
# glibc aborts if it has no memory to note the destructor of a thread's variable. Nothing defines this
# wrapper, so Rust takes the function for missing, and keeps its own list. The code must then stay loaded.
MPIIO_LINKING += -Wl,--wrap=__cxa_thread_atexit_impl,-z,nodelete

# Links the libraries from the crate in the folder $(1), into the folder $(2), with the flags $(3).
link_mpiio = for mpi in $(MPIS); do \
	$${MPICC:-mpicc.$$mpi} -std=gnu11 -O2 -g -Wall -Wextra -Werror -fPIC -shared $(MPIIO_SHIM) \
		$(1)/libsheaf_mpiio.a -lpthread -ldl -lm $(MPIIO_LINKING) $(3) -o $(2)/libsheaf_mpiio_$$mpi.so \
		-Wl,--version-script=bindings/mpiio/shim/exports.map,--gc-sections,--no-undefined || exit; \
	done

.PHONY: mpiio debug-mpiio test-mpiio test-paths-ceph

# Leaves target/release/libsheaf_mpiio_MPI.so for each MPI that is installed.
mpiio:
	$(if $(strip $(MPIS)),,$(error Found neither mpicc.openmpi nor mpicc.mpich. \
		Install one, or name yours: make mpiio MPIS=name MPICC=/path/to/mpicc))
	$(MAKE) build
	$(call link_mpiio,$(TARGET_DIR)/release,$(TARGET_DIR)/release)

debug-mpiio: MPIS = openmpi mpich
debug-mpiio: tools
	$(CARGO) build $(PRODUCTS)
	$(call link_mpiio,$(TARGET_DIR)/debug,$(TARGET_DIR)/debug)

test-mpiio: debug-mpiio
	classes=$$($(MPIIO_PYTHON) -m list_classes) && \
		$(MAKE) --jobs=$(MPIIO_JOBS) --keep-going --output-sync $$(printf 'run-mpiio-%s ' $$classes)

# One file or class of tests, such as run-mpiio-clients or run-mpiio-folder.Promises, with what
# test-mpiio has built. Open MPI's launchers race to make their folder if they share a TMPDIR.
run-mpiio-%:
	@scratch=$$(mktemp -d) && trap 'rm -rf "$$scratch"' EXIT && \
		TMPDIR=$$scratch $(MPIIO_PYTHON) -m unittest -v test_$*

# The tests of SHEAF_PATHS, on a CephFS with a client for each rank. It needs root and FUSE.
# With ceph-fuse's page cache, ROMIO damages files by itself.
# The time limit is for a mount that hangs the tests' own process. Only stopping CephFS ends that.
test-paths-ceph: PRODUCTS = --workspace --exclude sheaf-python --all-targets
test-paths-ceph: debug-mpiio
	CEPH_NO_PAGE_CACHE=true scripts/with-file-system cephfs \
		timeout --verbose --kill-after 10 3600 $(MAKE) run-mpiio-paths
