"""Saves in place that end well or are cut short, for the scripts of this folder."""
from in_place import move_copy_back
from rig import Mpi, folder, is_only_marked, require, runs

TOGETHER = "01/open,0,pair,w,rst 01/resize,0,0 01/write,0,a,0,8", "01/close,0"
OPEN_APART = "01/open,0,self,wc,rst"
APART = f"{OPEN_APART} barrier 0/put,0,a,0,8 0/close,0 barrier 1/put,0,a,8,4", "1/put,0,a,12,4 1/close,0"


def usual():
    return folder(rst=b"o" * 16)


def save(where, faults, steps):
    job = Mpi("mpich", 3, where, steps, preload=faults).wait(100)
    require(not job.hung and not job.errors, f"{steps}: {job}")


def wrong_outcomes(cases):
    """Each case has its folder, its faults, the steps before the crash and those after it, and what the restart's command must leave."""
    wrong = []
    for case, (make, faults, (start, end), due) in cases.items():
        save(where := make(), faults, f"{start} {end}")
        # A save in several opens leaves its mark, and what was kept for its doubt. Each close of the others writes the whole file.
        is_tidy = not (where / "sheaf-incomplete").exists() or (start.startswith(OPEN_APART) and is_only_marked(where))
        if runs(where / "rst") != "a16" or not is_tidy:
            wrong.append(f"{case}: a whole save left {runs(where / 'rst')} among {[path.name for path in where.rglob('*')]}")
        save(where := make(), faults, f"{start} barrier crash")
        move_copy_back(where)
        if runs(where / "rst") != due:
            wrong.append(f"{case}: the command left {runs(where / 'rst')}")
    return wrong
