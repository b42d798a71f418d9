#!/usr/bin/python3
"""Row 244: a job has set a checkpoint aside, whose files were only out of reach. A save of another file then finds no room. It may free
that checkpoint only if it is still damaged, and its file has a whole one that was saved since.
"""
import os
from contextlib import ExitStack, suppress
from pathlib import Path

from by_hand import Site, hosts
from kit import MiB, client, found_in, mounted, require, run, verdict

SIZE, SERVERS = 16 * MiB, hosts("s", 6)


def is_kept(case):
    with ExitStack() as disks, Site() as site:
        site.data("s0").parent.mkdir()
        for host in SERVERS:
            site.data(host).symlink_to(disks.enter_context(mounted("-t", "tmpfs", "-o", "size=96m", "none")))
        file = site.file("cluster", "catalog", SERVERS)
        site.start_catalog(file, "catalog", "--format")
        site.start_servers(file, SERVERS)
        file.saves("ocean", 1, size=SIZE)
        before = {it for host in SERVERS for it in found_in(site.data(host), "*.sealed")}
        file.saves("ocean", 2, size=SIZE)
        site.stop(*SERVERS[:3])
        away = {it: it.with_name(f".{it.name}.away") for host in SERVERS[:3] for it in set(found_in(site.data(host), "*.sealed")) - before}
        for there, hidden in away.items():
            there.rename(hidden)
        site.start_servers(file, SERVERS[:3])
        run(client(Path(__file__).with_name("resumes_and_saves.c")), SIZE, **file.env, SHEAF_JOB="job", SHEAF_RANK="0", SHEAF_SIZE="1")
        aside = [name for name in file.kept() if name != "ocean"]
        require(aside, "nothing was set aside")
        if case == "whole again":
            site.stop(*SERVERS[:3])
            for there, hidden in away.items():
                hidden.rename(there)
            site.start_servers(file, SERVERS[:3])
        if case == "not superseded":
            require(file.sheaf("rm", "ocean", "--after", 1).returncode == 0, "ocean does not go back")
        for host in SERVERS:
            with suppress(OSError), open(site.data(host) / ".filler", "wb") as filler:
                room = os.fstatvfs(filler.fileno())
                os.posix_fallocate(filler.fileno(), 0, room.f_bavail * room.f_frsize - MiB)
        require(file.save("ice", 1, size=4 * SIZE).returncode != 0, "the save finds room")
        return aside[0] in file.kept()


found = {case: is_kept(case) for case in ("whole again", "not superseded", "damaged and superseded")}
verdict(list(found.values()) == [True, True, False], f"whether it is kept: {found}")
