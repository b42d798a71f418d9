#!/usr/bin/python3
"""Row 172: the guide's Prometheus alerts work as written.
docs/watching.md alerts when the timestamp of the newest checkpoint of "model" is an hour old. Without that series its expression is empty,
which is no alert. So unless an alert covers its absence, the series must outlast two things: saves of 100 other files, and the loss of
the catalog, after which no job can save. With CONTROL=1 there are 50 other files, and the catalog is only restarted."""
import os
import re
import socket
import ssl
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, OK, deal, eventually, kill_and_wait, layout, require, verdict

IS_CONTROL = bool(os.environ.get("CONTROL"))
SERIES = 'sheaf_checkpoint_timestamp_seconds{file="model"}'
alerts = Path("docs/watching.md").read_text().partition("| alert when |")[2].partition("\n\n")[0]
require(SERIES in alerts, "the guide has no such alert")


def scrape(cluster, log):
    secret = cluster.dir / "secret"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(secret / "ca.pem")
    context.load_cert_chain(secret / "cert.pem", secret / "key.pem")
    port = re.findall(r'"event":"metrics".*?"address":"127\.0\.0\.1:(\d+)"', log.read_text())[-1]
    with context.wrap_socket(socket.create_connection(("127.0.0.1", int(port)), 30), server_hostname="sheaf") as link:
        link.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        return link.makefile().read()


def can_alert(cluster):
    pages = "".join(scrape(cluster, log) for log in cluster.dir.glob("log/server-*.log"))
    return SERIES in pages or f"absent({SERIES})" in alerts


with Cluster(4, aggregators=0, SHEAF_METRICS="127.0.0.1:0", SHEAF_LOG_FORMAT="json") as cluster:
    load, silent = layout(deal(4096, 4096, 1), 4096), []
    with Job(cluster, 1, 1) as job:
        for file in ["model", *(f"history-{number}" for number in range(50 if IS_CONTROL else 100))]:
            require(job.save(load, file, 1).status == OK, "a save failed")
        if not eventually(lambda: can_alert(cluster), 10):
            silent.append("once 100 other files have been saved")
        require(job.save(load, "model", 2).status == OK, "a save failed")
        job.leave()
    require(eventually(lambda: can_alert(cluster), 60), "no server gives the series")
    catalog = cluster.role("catalog")[0]
    if IS_CONTROL:
        kill_and_wait(catalog["pid"])
    else:
        cluster.destroy(catalog)
    cluster.sheaf("up", cluster.dir, *cluster.flags)
    if not eventually(lambda: can_alert(cluster), 10):
        silent.append("while the catalog is lost")
    verdict(not silent, f"the alert for a late checkpoint is silent {', and '.join(silent) or 'in neither case'}")
