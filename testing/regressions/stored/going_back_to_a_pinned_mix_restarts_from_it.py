#!/usr/bin/python3
"""Row 250. SHEAF_KEEP_EVERY goes by numbers, so it pins closes from the middle of a save too. `sheaf ls` must show which those
are, and a restart after going back to one must be refused."""
from saving import judge, whole


def story(new_model):
    model = new_model(SHEAF_KEEP_EVERY=2)
    model.job("whole:1")
    model.job(" ".join(f"field:{value}:{field}" for value in (2, 3) for field in range(3)))
    yield "the listing", "2, 6: only partly rewritten" in model.store.sheaf("ls", model.name).stdout, True
    model.store.sheaf("rm", model.name, "--after", 4)
    yield "going back to a save's last close", model.restart(), whole(2)
    model.store.sheaf("rm", model.name, "--after", 2)
    yield "going back to its first", model.restart(), "refused"
    yield "keeping that", model.after_accepting(), "221111"
    model.job("field:3:0 crash")
    model.restart()
    yield "going back to what has been accepted", model.after_going_back(), "221111"


judge(story, ("segments", "flat", "servers"))
