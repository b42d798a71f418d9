#!/usr/bin/python3
"""Rows 242 and 250. SHEAF_KEEP_EVERY pins no close from the middle of a save, but the version with which the job has ended well. A file may
still keep such closes. `sheaf ls` must show which those may be, and a restart after going back to one that no refusal names must be
refused."""
import json

from saving import judge, whole


def story(new_model):
    model = new_model(SHEAF_KEEP_EVERY=2, SHEAF_KEEP=5)
    model.job("whole:1")
    # The first field is written twice, so checkpoint 2 looks like the end of a save.
    model.job("field:2:0 field:2:0 field:2:1 field:2:2 field:3:0 field:3:1 field:3:2")
    [file] = [file for file in json.loads(model.store.sheaf("ls", "--json").stdout)["files"] if file["name"] == model.name]
    yield "the pins", [kept["number"] for kept in file["checkpoints"] if kept.get("pinned")], [8]
    yield "the listing", "2, 5, 8: saved in several opens" in model.store.sheaf("ls", model.name).stdout, True
    model.store.sheaf("rm", model.name, "--after", 5)
    yield "going back to the likeliest save", model.restart(), whole(2)
    model.job("field:3:0 crash")
    model.store.sheaf("rm", model.name, "--after", 2)
    yield "going back to a first close", model.restart(), "refused"
    yield "keeping that", model.after_accepting(), "221111"
    model.job("field:3:0 crash")
    model.restart()
    yield "going back to what has been accepted", model.after_going_back(), "221111"


judge(story, ("segments", "flat", "servers"))
