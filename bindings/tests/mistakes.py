"""Rank 1 makes each mistake alone, in every kind of call. All ranks note what they are told."""

import json
from pathlib import Path

import numpy as np
import sheaf

GOOD = np.zeros((2, 3))
MISTAKES = {
    "a: float32[2][3]": {"a": GOOD.astype("f4")},
    "a: float64[3][2]": {"a": GOOD.reshape(3, 2)},
    "a: float64(2, 3)": {"a": np.asfortranarray(GOOD)},
    "neither C nor F": {"a": sheaf.Block(GOOD, (2, 3), (0, 0), order="K")},
    "cannot hold object": {"a": GOOD.astype(object)},
    "cannot hold float128": {"a": GOOD.astype("f16")},
    "of type list": {"a": GOOD.tolist()},
    "of type MaskedArray": {"a": np.ma.array(GOOD)},
    "is outside": {"a": sheaf.Block(GOOD, (2, 3), (1, 0))},
    "negative": {"a": sheaf.Block(GOOD, (2, 3), (-1, 0))},
    "of 2 axes": {"a": sheaf.Block(GOOD, (6,), (0,))},
}
# In a save, a rank may list an array that the others omit.
MISTAKES_IN_A_LOAD = {"b: float64[2][3]": {"b": GOOD}}

with sheaf.Job.join() as job:
    job.save("f", 1, {"a": GOOD})
    calls = [
        lambda arrays: job.save("f", 2, arrays),
        lambda arrays: job.begin_save("f", 2, arrays).wait(),
        lambda arrays: job.begin_save("f", 2, arrays, snapshot=False).wait(),
        lambda arrays: job.load_into("f", arrays),
    ]
    told = []
    for words, mistake in (MISTAKES | MISTAKES_IN_A_LOAD).items():
        for call in calls if words in MISTAKES else calls[-1:]:
            try:
                call(mistake if job.rank == 1 else {"a": GOOD})
                told.append((words, "success"))
            except sheaf.Invalid as error:
                told.append((words, str(error)))
    Path(f"told-{job.rank}").write_text(json.dumps(told))
