#!/usr/bin/python3
"""Promise 73: verify fails if any byte of a kept checkpoint is damaged. A flat checkpoint has bytes that no rank declared. One of those is changed in
its image, which is DIR/FILE, or the image is made longer. In the control the byte is a declared one."""
from trap import *

SIZE = 4 * MiB
load = layout([[(0, MiB)], [(3 * MiB, MiB)]], SIZE)


def after_damage(offset):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1, 2)
    with open(folder.dir / "f", "r+b") as file:
        file.seek(offset), file.write(b"damage")
    passes = folder.sheaf("verify", "f").returncode == 0
    return passes, f"verify {'passes' if passes else 'fails'}, and the next save gives {name(save(folder, load, 'f', 3).status)}"


require(not after_damage(100)[0], "the control failed")
found = {"in a hole": after_damage(2 * MiB), "past the end": after_damage(SIZE)}
verdict(not any(passes for passes, _ in found.values()), {where: text for where, (_, text) in found.items()})
