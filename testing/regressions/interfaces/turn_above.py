"""What the scripts about a turn that is planted above a store share."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *


def judge_turn_planted_by(user, inherits_group=False):
    owner, stranger = as_user(OWNER), as_user(user)
    above = directory("above", 0, 0o1777)
    if inherits_group:
        os.chown(above, 0, OWNER)
        above.chmod(0o3777)
    folder = Folder(directory("above/store", OWNER, 0o775))
    require(attempt(*stranger, "touch", folder.dir / "x").returncode != 0, "the stranger may write the store")

    # In a folder of his own he sees what the name of a save looks like.
    his = Folder(directory("his", user, 0o755))
    run(*stranger, "sh", "-c", f"echo planted > {his.dir}/bytes")
    run(*stranger, RELEASE / "sheaf", "import", his.dir / "bytes", "store/sea", **his.env)
    work = digest_of("store/sea")
    attempt_name = next((his.dir / "store/sea.sheaf/1").glob("*-*-*-*")).name.rsplit("-", 2)[0]
    run(*stranger, "mkdir", "-p", above / f".sheaf/files/{work}/turn/{attempt_name}.0000000000000001")
    if inherits_group:
        forge = "import os, sys; os.umask(0); os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY, 0o2010)"
        run(*stranger, "/usr/bin/python3", "-c", forge, above / f".sheaf/member-{user}-{OWNER}")

    with Job(folder, wrap=lambda rank: owner) as job:
        saved = job.save(small_load(), "sea", 1)
    verdict(saved.status == OK, f"the owner's save gave {NAMES[saved.status]} {saved.error}")
