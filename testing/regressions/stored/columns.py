"""Drives columns.c, with SHEAF_COMPRESS=on."""
from steps import Folder, run
from kit import MPIEXEC, Path, compiled, layer


def saved(rows, cells):
    """Four ranks make one collective write. Gives the file's size, its STORED in `sheaf ls`, and what its files take."""
    folder = Folder(SHEAF_COMPRESS="on")
    program = compiled(Path(__file__).with_suffix(".c"), cc="mpicc.mpich")
    run(*MPIEXEC["mpich"], "-n", 4, "env", f"LD_PRELOAD={layer('mpich')}", program, "sheaf:f", rows, cells, **folder.env)
    listed = folder.sheaf("ls", "f", "--json").stdout
    stored = int(listed.split('"stored":')[1].split(",")[0].strip("} ]\n"))
    return 4 * rows * cells * 8, stored, sum(path.stat().st_size for path in (folder.dir / "f.sheaf/1").rglob("*"))
