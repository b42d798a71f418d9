#!/usr/bin/python3
"""Row 158. A list of hosts with spaces or a carriage return gives the same cluster file as a clean one. An empty host is refused,
and so is an address with a slip in it, by a message that names the file and the address."""
import sys
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, new_name, verdict


def init(servers):
    file = SCRATCH / new_name() / "cluster.toml"
    attempt(RELEASE / "sheaf", "init", file.parent, "--catalog", "127.0.0.1", "--servers", servers)
    return file


def servers_in(file):
    return tomllib.loads(file.read_text())["servers"] if file.exists() else None


clean = init("127.0.0.2,127.0.0.3")
wrong = [typed for typed in ("127.0.0.2, 127.0.0.3", "127.0.0.2,127.0.0.3\r") if servers_in(init(typed)) != servers_in(clean)]
wrong += [typed for typed in ("127.0.0.2,127.0.0.3,", "127.0.0.2 127.0.0.3,127.0.0.4") if init(typed).exists()]
clean.write_text(clean.read_text().replace("127.0.0.2:7400", "127.0.0.2:7400 "))
said = attempt(RELEASE / "sheaf", "server", "--id", 99, "--cluster", clean).stderr
if str(clean) not in said or '"127.0.0.2:7400 "' not in said:
    wrong.append(said)
verdict(not wrong, f"these went wrong: {wrong}")
