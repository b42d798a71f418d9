# MPI-IO: one library for each MPI, made of the shim and the crate. See docs/mpiio.md.

MPIS ?= $(foreach mpi,openmpi mpich,$(if $(shell command -v mpicc.$(mpi)),$(mpi)))
MPIIO_TESTS := $(patsubst bindings/mpiio/tests/test_%.py,%,$(wildcard bindings/mpiio/tests/test_*.py))
MPIIO_SHIM := $(wildcard bindings/mpiio/shim/*.c)

# Links the libraries in the folder $(1), where the crate has been built.
link_mpiio = for mpi in $(MPIS); do \
	$${MPICC:-mpicc.$$mpi} -std=gnu11 -O2 -g -Wall -Wextra -Werror -fPIC -shared $(MPIIO_SHIM) \
		$(1)/libsheaf_mpiio.a -lpthread -ldl -lm -o $(1)/libsheaf_mpiio_$$mpi.so \
		-Wl,--version-script=bindings/mpiio/shim/exports.map,--gc-sections,--no-undefined || exit; \
	done

.PHONY: mpiio debug-mpiio test-mpiio test-paths-ceph

# Leaves target/release/libsheaf_mpiio_MPI.so for each MPI that is installed.
mpiio:
	$(if $(strip $(MPIS)),,$(error Found neither mpicc.openmpi nor mpicc.mpich. \
		Install one, or name yours: make mpiio MPIS=name MPICC=/path/to/mpicc))
	$(MAKE) build
	$(call link_mpiio,$(TARGET_DIR)/release)

debug-mpiio: MPIS = openmpi mpich
debug-mpiio: tools
	$(CARGO) build $(PRODUCTS)
	$(call link_mpiio,$(TARGET_DIR)/debug)

test-mpiio: debug-mpiio
	$(MAKE) --jobs=4 --keep-going --output-sync $(MPIIO_TESTS:%=run-mpiio-%)

# One file of tests, such as run-mpiio-clients, with what test-mpiio has built.
run-mpiio-%:
	SHEAF_BUILD=$(TARGET_DIR)/debug /usr/bin/python3 -m unittest discover -v -s bindings/mpiio/tests \
		-p test_$*.py

# The tests of SHEAF_PATHS, on a CephFS with a client for each rank. It needs root and FUSE.
test-paths-ceph: debug-mpiio
	scripts/with-file-system cephfs $(MAKE) run-mpiio-paths
