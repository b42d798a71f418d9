"""What the reproductions of this directory share, on top of the kit."""
import os
import shutil
import struct
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "kit"))
from kit import KIT, MiB, SCRATCH, attempt, client, deal, eventually, layout, require, require_root, run

# Users that need not exist.
OWNER, STRANGER = 47001, 47002
SIZE = 8 * MiB


def as_user(uid):
    """A prefix for a command."""
    require_root("play other users")
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def directory(name, uid, mode):
    require_root("give a directory away")
    path = SCRATCH / name
    path.mkdir()
    os.chown(path, uid, uid)
    path.chmod(mode)
    return path


def shut_out_the_stranger(path):
    """As `setfacl -m u:STRANGER:-` does to a file of mode 644, or a directory of mode 755."""
    enter = int(path.is_dir())
    entries = [(0x01, 6 | enter, -1), (0x02, 0, STRANGER), (0x04, 4 | enter, -1), (0x10, 4 | enter, -1), (0x20, 4 | enter, -1)]
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


def small_load(ranks=4):
    return layout(deal(SIZE, 8192, ranks), SIZE)


def socket_names(store, job, prefix=()):
    """The abstract names at which node n0 of `job` listens. Anybody sees them in /proc/net/unix while an earlier run joins."""
    env = os.environ | store.env | {"SHEAF_JOB": job, "SHEAF_SIZE": "2", "SHEAF_RANK": "0", "SHEAF_NODE": "n0"}
    earlier = subprocess.Popen([*prefix, client(KIT / "rank.c")], env=env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

    def names():
        lines = [line for line in run("ss", "-xlpH").splitlines() if f"pid={earlier.pid}," in line]
        return [word[1:] for line in lines for word in line.split() if word.startswith("@")]

    eventually(names, 10)
    found = names()
    earlier.kill()
    earlier.wait()
    return found


def python_with_sheaf():
    """The command of a Python that has the package: $SHEAF_PYTHON, or what `make python-package` has made.
    Without either it builds the package in the scratch folder, which takes a minute or two."""
    ready = Path(os.environ.get("SHEAF_PYTHON", "target/venv/bin/python"))
    # Lint makes that environment too, without the package.
    if ready.exists() and attempt(ready, "-c", "import sheaf").returncode == 0:
        return [ready.absolute()]
    target, package = SCRATCH / "target", SCRATCH / "python" / "sheaf"
    run("cargo", "build", "--quiet", "--locked", "-p", "sheaf-python", "--target-dir", target, timeout=900,
        CARGO_PROFILE_DEV_OPT_LEVEL="0", CARGO_PROFILE_DEV_DEBUG="0", CARGO_INCREMENTAL="0", PYO3_BUILD_EXTENSION_MODULE="1")
    shutil.copytree("bindings/python/sheaf", package, ignore=shutil.ignore_patterns("*.so"))
    shutil.copy(target / "debug/lib_native.so", package / "_native.so")
    shutil.rmtree(target)
    return ["env", f"PYTHONPATH={package.parent}", sys.executable]
