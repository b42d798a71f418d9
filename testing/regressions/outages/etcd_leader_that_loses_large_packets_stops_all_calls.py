#!/usr/bin/python3
"""Promise 19: calls succeed while one of three catalog members is cut off. Here the cut takes only packets of over 1,400 bytes,
as a wrong MTU on its link does. Each member has that fault in turn, so once it is etcd's leader, and a save must end within 60 s.
With CONTROL=1 the member loses all packets on the same ports."""
import os
import sys

if os.geteuid() == 0 and not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"HAS_OWN_NETWORK": "1"})

import tomllib

from by_hand import *

require_root("make a network namespace")
run("ip", "link", "set", "lo", "up", "mtu", 1500)
load = layout(deal(4 * MiB, 8192, 2), 4 * MiB)
large = "" if os.environ.get("CONTROL") else "meta length > 1400"

with Cluster(6, 0, catalog="etcd", flags=["--keep", 8]) as cluster:
    members = tomllib.loads((cluster.dir / "cluster.toml").read_text())["catalog"]["members"]
    number, times = 0, []
    with Job(cluster, 2) as job:
        for member in members:
            ports = ", ".join(member[key].rsplit(":", 1)[1] for key in ("address", "peer_address"))
            rules = SCRATCH / "rules"
            rules.write_text(f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp sport {{ {ports} }} {large} drop; }}; }}\n")
            run("nft", "-f", rules)
            job.call("load", load)
            for _ in range(10):
                number += 1
                job.start("write", "f", number)
                save = outcome_within(job, 70)
                if save is None or save.status != OK or save.seconds > 60:
                    run("nft", "delete", "table", "ip", "cut")
                    after = save or outcome_within(job, 60)
                    verdict(False, f"with member {member['id']} at fault a save gives {save and named(save.status)} in 70 s, and after the fault {after and named(after.status)}")
                times.append(save.seconds)
            run("nft", "delete", "table", "ip", "cut")
            time.sleep(8)
    verdict(True, f"the slowest save took {max(times)} s")
