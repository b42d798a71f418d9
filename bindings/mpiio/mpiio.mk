# MPI-IO: one library for each MPI, made of the shim and the crate. See docs/mpiio.md.

MPIS ?= openmpi mpich
MPIIO_SHIM := $(wildcard bindings/mpiio/shim/*.c)

# Links the libraries in the folder $(1), where the crate has been built.
link_mpiio = for mpi in $(MPIS); do \
	$${MPICC:-mpicc.$$mpi} -std=gnu11 -O2 -g -Wall -Wextra -Werror -fPIC -shared $(MPIIO_SHIM) \
		$(1)/libsheaf_mpiio.a -lpthread -ldl -lm -o $(1)/libsheaf_mpiio_$$mpi.so \
		-Wl,--version-script=bindings/mpiio/shim/exports.map,--gc-sections,--no-undefined || exit; \
	done

.PHONY: mpiio test-mpiio

# Leaves target/release/libsheaf_mpiio_openmpi.so and libsheaf_mpiio_mpich.so.
mpiio:
	$(CARGO) build --release -p sheaf-mpiio
	$(call link_mpiio,$(TARGET_DIR)/release)

test-mpiio: tools
	$(CARGO) build -p sheaf-mpiio -p sheaf-cli
	$(call link_mpiio,$(TARGET_DIR)/debug)
	SHEAF_BUILD=$(TARGET_DIR)/debug /usr/bin/python3 -m unittest discover -v -s bindings/mpiio/tests
