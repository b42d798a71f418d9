#!/usr/bin/python3
"""A cost that the fix for `python_resume_loads_two_arrays_into_one` has added. A model keeps its tracers as the columns of one array, and
its map marks dry cells as padding. For each column, a load now makes a numpy view and a Python tuple for every run of wet cells.
82c256a9 took 0.3 s and 350 MB for five columns of 2 million cells, where this takes 16 s and 2.4 GB. CONTROL=1 has the padding at the
map's end."""
import os

from common import python_with_sheaf, run
from kit import Folder, verdict

PROGRAM = """
import resource, sys, time, numpy, sheaf
is_wet = numpy.random.default_rng(1).random(1_000_000) < 0.5
if sys.argv[1] == "control":
    is_wet = numpy.sort(is_wet)[::-1]
cells = sheaf.Map(numpy.where(is_wet, numpy.cumsum(is_wet) - 1, -1))
tracers = numpy.ones((len(is_wet), 5), "f4")
arrays = {f"tracer{at}": sheaf.Block(tracers[:, at], (int(is_wet.sum()),), map=cells) for at in range(5)}
with sheaf.Job.join() as job:
    job.save("f", 1, arrays)
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    job.resume("f", arrays)
    print(time.monotonic() - began, (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before) / 1024)
"""
case = "control" if os.environ.get("CONTROL") else "scattered"
seconds, more = map(float, run(*python_with_sheaf(), "-c", PROGRAM, case, **Folder().env).split())
verdict(more < 300, f"a resume into 20 MB takes {seconds:.1f} s, and {more:.0f} MB more than the save")
