"""Ten servers, each on a disk of its own with just the room that docs/deploy.md asks for."""
import json
import os
import signal
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from by_hand import Site, hosts
from kit import SCRATCH, MiB, attempt, eventually, found_in, may_not_fire, require, require_root, run, shim

SERVERS = hosts("server-", 10)
# While the first of these files exists, disks that are `paced` are slow. The second appears at the first slow read.
PACED, READ_BEGUN = SCRATCH / "paced", SCRATCH / "begun"


def paced(mb_a_second, *more_faults):
    """The environment of servers whose disks write and read at this rate. On fast disks a save can be written again in time."""
    shims = [str(shim(Path(__file__).with_name(name))) for name in ("paced_disk.c", "paced_reads.c", *more_faults)]
    # A save may fail before it reads anything.
    may_not_fire("paced_reads.c")
    return {"LD_PRELOAD": " ".join(shims), "PACED_WHILE": PACED, "PACED_BEGUN": READ_BEGUN, "PACED_MB_A_SECOND": mb_a_second}


def guides_room(size, keep):
    """The bytes of one disk: its share if one server is lost, the copy of the catalog, the reserve, and a tenth more."""
    share = (keep + 1) * 1.125 * size / (len(SERVERS) - 1)
    return int((share + share / 64 + 1.25 * MiB) * 64 / 63 * 1.1)


class GuideSizedSite(Site):
    def __init__(self, keep):
        super().__init__()
        self.id += f"\nkeep = {keep}"
        self.store = self.file("cluster", "catalog", SERVERS)

    def are_all_up(self):
        return all(process["up"] for process in json.loads(self.store.sheaf("status", "--json").stdout)["processes"])

    def bytes_of_call(self, call):
        """The room that its objects take. The disks' use would not tell, since what an earlier call has wasted is freed meanwhile."""
        total = 0
        for path in found_in(self.dir / "data", f"server-*/{'?' * 16}-{call}-*"):
            with suppress(FileNotFoundError):
                total += path.stat().st_blocks * 512
        return total

    def end_server(self, number, how=signal.SIGKILL):
        self.signal(how, SERVERS[number])
        self.running.pop(SERVERS[number]).wait()

    def start_server(self, number):
        self.start(SERVERS[number], self.store, "server", "--id", number)


@contextmanager
def guide_sized_site(size, keep, **env):
    """A running cluster for checkpoints of `size` bytes. All that this script starts from now on has `env`."""
    require_root("mount a disk")
    os.environ.update({name: str(value) for name, value in env.items()})
    with ExitStack() as disks, GuideSizedSite(keep) as site:
        for host in SERVERS:
            site.data(host).mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", f"size={guides_room(size, keep)},mode=700", "tmpfs", site.data(host))
            disks.callback(attempt, "umount", "--lazy", site.data(host))
        site.start_catalog(site.store, "catalog", "--format")
        site.start_servers(site.store, SERVERS)
        require(eventually(site.are_all_up, 60), "the cluster did not start")
        yield site
