"""Runs one check on each place that MPI-IO can save to."""
from concurrent.futures import ThreadPoolExecutor

from steps import SCRATCH, Cluster, Folder, new_name, require


class Paths:
    """A folder of ordinary files, which the layer protects."""

    def __init__(self):
        self.dir = Folder().dir
        self.env = {"SHEAF_PATHS": str(self.dir)}


def name_in(store, file):
    return f"{store.dir}/{file}" if isinstance(store, Paths) else f"sheaf:{file}"


def contents(store, file):
    if isinstance(store, Paths):
        return (store.dir / file).read_bytes()
    out = SCRATCH / new_name(8)
    done = store.sheaf("export", file, out)
    require(done.returncode == 0, done.stderr)
    found = out.read_bytes()
    out.unlink()
    return found


def on_every_store(problems_of):
    """All that `problems_of(store)` lists. The stores are tried side by side."""
    with Cluster(5) as cluster, ThreadPoolExecutor() as pool:
        stores = {"servers": cluster, "segments": Folder(), "flat": Folder(SHEAF_FORMAT="flat"), "paths": Paths()}
        found = zip(stores, pool.map(problems_of, stores.values()), strict=True)
        return [f"{kind}: {problem}" for kind, problems in found for problem in problems]
