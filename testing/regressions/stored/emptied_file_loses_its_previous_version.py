#!/usr/bin/python3
"""Row 253. A model empties its file, writes one field, and closes it, which looks like a whole save. The previous version
must be kept after a crash, and also once the model has opened the file again for another field."""
from saving import judge, whole


def story(new_model):
    for steps, wanted in ("emptied:2:0", "22"), ("emptied:2:0 field:2:1", "refused"), ("emptied:2:0 rank:2:1", "refused"):
        model = new_model()
        model.job(f"whole:1 {steps} crash")
        yield f"a restart after {steps}", model.restart(), wanted
        yield f"the previous version is kept after {steps}", whole(1) in model.versions(), True
    model = new_model()
    model.job("whole:1 field:2:0 emptied:3:0 crash")
    yield "a restart after an emptying has followed a close in doubt", model.restart(), "refused"
    yield "the last version that was not in doubt is kept", whole(1) in model.versions(), True


judge(story, ("segments", "flat", "servers", "ordinary"))
