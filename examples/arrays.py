"""Each rank holds some rows of a field, inside a halo. It restarts on any number of ranks.

sheaf run -n 4 -- python examples/arrays.py
python -c 'import sheaf; print(sheaf.load("pond")["height"].mean())'
"""

import numpy as np
import sheaf

with sheaf.Job.join() as job:
    first, end = 60 * job.rank // job.size, 60 * (job.rank + 1) // job.size
    height = np.zeros((end - first + 2, 102))
    layout = {"height": sheaf.Block(height, shape=(60, 100), start=(first, 0), halo=1)}
    step = job.resume("pond", layout)
    height += np.arange(first - 1, end + 1)[:, np.newaxis]
    job.save("pond", step + 1, layout)
    if job.rank == 0:
        print("saved step", step + 1)
