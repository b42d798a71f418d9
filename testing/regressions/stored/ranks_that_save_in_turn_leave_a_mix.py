#!/usr/bin/python3
"""Row 250. Each rank opens a new file by itself, in turn, for two saves, and the job dies after a later close each time.
The first close of the second save rewrites all that the very first has written, and must not pass for a whole save."""
from saving import judge, whole


def story(new_model):
    for order in (0, 1), (1, 0):
        closes = [f"rank:{value}:{rank}" for value in (1, 2) for rank in order]
        for count in 2, 3, 4:
            model = new_model()
            model.job(" ".join(closes[:count]) + " crash")
            yield f"a restart after {closes[:count]}", model.restart(), "refused"
            if count == 3:
                yield f"going back after {closes[:count]}", model.after_going_back(), whole(1)
            if count == 4:
                yield f"keeping the file after {closes}", model.after_accepting(), whole(2)


judge(story, ("segments", "flat", "servers", "ordinary"))
