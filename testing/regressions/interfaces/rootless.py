"""A rootless container, as Podman and Docker make it, and the team of its user."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

COLLEAGUE, TEAM, SUBORDINATE = 47003, 47100, 4700000
CONTAINER = ["unshare", "--user"]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o002)


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


@contextmanager
def container():
    """A prefix that enters the owner's namespace. Its maps are those that newuidmap and newgidmap write."""
    keeper = subprocess.Popen([*member(OWNER), *CONTAINER, "sleep", "600"])
    try:
        require(eventually(lambda: Path(f"/proc/{keeper.pid}/comm").read_text() == "sleep\n", 10), "no namespace")
        for map in ("uid_map", "gid_map"):
            Path(f"/proc/{keeper.pid}/{map}").write_text(f"0 {OWNER} 1\n1 {SUBORDINATE} 65536\n")
        yield [*member(OWNER), "nsenter", "--user", "--preserve-credentials", "--target", keeper.pid]
    finally:
        keeper.kill()


def team_directory():
    path = directory(uuid.uuid4().hex[:6], COLLEAGUE, 0o770)
    os.chown(path, COLLEAGUE, TEAM)
    return path
