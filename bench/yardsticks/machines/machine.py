#!/usr/bin/env python3
"""One machine's part in a run on many. Give every machine the same command, with its own --host. See README.md."""
import argparse
import sys
from pathlib import Path

from line import FAULTS, Fault, Line
from roles import Hosts, Roles


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cluster", type=Path, required=True, help="the folder that init makes")
    parser.add_argument("--host", help="this machine, as init was told")
    parser.add_argument("--work", type=Path, default=Path("/dev/shm/sheaf-machine"), help="for logs, which must not wait for a disk")
    parser.add_argument("--out", type=Path, help="a folder for this machine's record of each line")
    parser.add_argument("--room", type=int, default=65_000, help="bytes that the records may take. The oldest are removed")
    verbs = parser.add_subparsers(dest="verb", required=True)

    verb = verbs.add_parser("init", help="once, anywhere: make the folder that every machine needs a copy of")
    for role in ("catalog", "servers", "nodes"):
        verb.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    verb.add_argument("--spares", nargs="*", default=[], metavar="HOST", help="these stand in for nodes that are missing")
    verb.add_argument("--data", required=True, help="where servers and the catalog keep their folders")
    verb.add_argument("--node-ports", metavar="FIRST-LAST", help="for a firewall")
    verb.add_argument("--tunnel", metavar="NAME", help="the process that carries each machine's traffic, if one does")

    verbs.add_parser("start", help="start a new cluster")
    verbs.add_parser("stop", help="kill all that was started, and REMOVE the roles' data")

    bare = verbs.add_parser("bare", help="the same bytes and their parity, with none of Sheaf's code")
    bare.add_argument("--peers", type=int, default=18, help="servers that each node sends to")
    save = verbs.add_parser("save", help="one save. Options that are unknown here go to sheaf bench", allow_abbrev=False)
    restart = verbs.add_parser("restart", help="a new job reads the last save on another grid, and checks it", allow_abbrev=False)
    restart.add_argument("--faults-stay", action="store_true", help="leave the victims out, and the aggregators as they are")
    for verb in (save, restart):
        verb.add_argument("--ranks", type=int, default=16, help="on each node")
        verb.add_argument("--nodes-each", type=int, default=1, metavar="N", help="the nodes that each compute machine plays")
        verb.add_argument("--separate", type=int, nargs="?", const=2, metavar="N", help="with an aggregator on one machine in N, or in 2")
    for verb in (bare, save, restart):
        verb.add_argument("--label", required=True, help="a new name for this line")
        verb.add_argument("--gigabytes", type=float, required=True, help="of all nodes together")
        verb.add_argument("--limit", type=float, default=420, help="seconds after which the line is given up")
        verb.add_argument("--without", nargs="+", default=[], metavar="HOST", help="do not wait for these, or use them as nodes")
        verb.add_argument("--fault", nargs="+", default=[], type=Fault.parse, metavar="KIND:NUMBER:SECONDS", help=", ".join(FAULTS))
        verb.set_defaults(faults_stay=False, separate=None)

    options, further = parser.parse_known_args()
    options.further = further
    if further and options.verb not in ("save", "restart"):
        parser.error(f"unknown options: {' '.join(further)}")
    if options.verb != "init" and not (options.host and options.out):
        parser.error(f"{options.verb} needs --host and --out")
    return options


def main() -> None:
    options = parse()
    if options.verb == "init":
        hosts = Hosts(options.catalog, options.servers, options.nodes, options.spares, options.data, options.tunnel)
        hosts.init(options.cluster, options.node_ports)
        return
    roles = Roles(options.cluster, options.host, options.work)
    match options.verb:
        case "start":
            roles.start(is_new=True)
        case "stop":
            roles.stop()
        case _:
            sys.exit(Line(roles, options).run())


if __name__ == "__main__":
    main()
