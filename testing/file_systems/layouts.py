#!/usr/bin/python3
"""On Lustre, a flat file has the layout that was chosen for its directory, before or after the first save. With none, it is spread."""
import argparse
import re
from pathlib import Path

from site_kit import kit

SIZE = 8 * kit.MiB

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", type=Path, help="an empty directory with no layout, on a Lustre that has several targets and a plain default")
parser.add_argument("pool", help="the name of a pool of targets")
options = parser.parse_args()


def layout_of(path: Path) -> list[tuple[str, str]]:
    fields = "lcm_mirror_count|lcme_extent.e_end|lmm_stripe_count|lmm_stripe_size|lmm_pattern|lmm_pool"
    return re.findall(rf"({fields}): *(\S+)", kit.run("lfs", "getstripe", path))


def is_kept(choice: str, is_late: bool) -> bool:
    folder = kit.Folder(options.dir.resolve() / kit.new_name(), SHEAF_FORMAT="flat")
    if is_late:
        kit.saves(folder, load, "f", 1)
    kit.run("lfs", "setstripe", *choice.split(), folder.dir)
    kit.saves(folder, load, "f", 2)
    (folder.dir / "usual").write_bytes(kit.image(SIZE, 2))
    return layout_of(folder.dir / "f") == layout_of(folder.dir / "usual") and (folder.dir / "f").read_bytes() == kit.image(SIZE, 2)


load = kit.whole(SIZE)
pool = f"-p {options.pool}"
choices = ["-c 1", "-c 1 -S 16M", "-c 2", f"-c 1 {pool}", f"-E 1M -c 1 {pool} -E -1 -c 2 -p none", "-N2", "-E 1M -L mdt -E -1 -c 2"]
wrong = [(choice, is_late) for choice in choices for is_late in (False, True) if not is_kept(choice, is_late)]
plain = kit.Folder(options.dir.resolve() / "plain", SHEAF_FORMAT="flat")
kit.saves(plain, load, "f", 1)
stripes = int(kit.run("lfs", "getstripe", "-c", plain.dir / "f"))
kit.verdict(not wrong and stripes > 1, f"layouts not kept, and whether they were chosen late: {wrong}. With none, {stripes} stripes")
