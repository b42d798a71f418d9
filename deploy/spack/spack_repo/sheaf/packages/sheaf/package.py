# Spack's own modules are not installed where this is checked.
# mypy: allow-subclassing-any, disable-error-code="import-not-found"
from pathlib import Path

from spack.package import depends_on, license, variant, version
from spack_repo.builtin.build_systems.makefile import MakefilePackage


class Sheaf(MakefilePackage):
    """Collective, crash-safe checkpoint I/O for parallel programs."""

    # The checkout that this recipe is in.
    git = Path(__file__).resolve().parents[6].as_uri()

    license("MIT OR Apache-2.0")

    version("main", branch="main")

    variant("fortran", default=True, description="Build the Fortran module")
    variant("mpi", default=True, description="Build the MPI-IO layer")

    depends_on("c", type="build")
    depends_on("fortran", type="build", when="+fortran")
    depends_on("rust@1.89:", type="build")
    depends_on("mpi", when="+mpi")

    @property
    def install_targets(self) -> list[str]:
        targets = ["install-c", f"PREFIX={self.prefix}"]
        if self.spec.satisfies("+fortran"):
            targets.append("install-fortran")
        if self.spec.satisfies("+mpi"):
            mpi = self.spec["mpi"]
            return [*targets, f"MPIS={mpi.name}", f"MPICC={mpi.mpicc}"]
        return [*targets, "MPIS="]
