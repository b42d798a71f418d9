"""A barrier for all machines of one line, which also finds out who is there. It passes only names and times, and every wait has a limit.

A machine says `HOST here`, and a node later `HOST ready`, perhaps `HOST failed`, and `HOST done`. The chair answers with objects of JSON:
the `roster`, the time to `start` at, and that the line is `over`. An empty object only shows that the chair is alive.
"""
import asyncio
import json
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

PORT = 7601
BEAT_SECONDS = 5
# For how long a machine tries to reach the chair, or bears its silence.
PATIENCE_SECONDS = 45
# Once nine in ten have reached a step, or one has failed, the rest are given up when none has come for this long.
STRAGGLER_SECONDS = {"here": 15, "ready": 15, "done": 30}


class Chair:
    def __init__(self, limit: float) -> None:
        self.deadline = time.monotonic() + limit
        self.reached: dict[str, set[str]] = defaultdict(set)
        self.last_news = time.monotonic()
        self.listeners: list[asyncio.StreamWriter] = []
        self.said: list[bytes] = []

    async def listen_to(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.listeners.append(writer)
        writer.writelines(self.said)
        try:
            async for line in reader:
                host, step = line.decode().split()
                self.reached[step].add(host)
                self.last_news = time.monotonic()
        except (OSError, ValueError, asyncio.CancelledError):
            pass
        self.listeners.remove(writer)
        writer.close()

    def say(self, **news: object) -> None:
        line = json.dumps(news).encode() + b"\n"
        if news:
            self.said.append(line)
        for listener in self.listeners:
            listener.write(line)

    async def beat(self) -> None:
        while True:
            await asyncio.sleep(BEAT_SECONDS)
            self.say()

    async def wait_for(self, step: str, hosts: list[str], limit: float = float("inf")) -> None:
        deadline = min(self.deadline, time.monotonic() + limit)
        while (missing := set(hosts) - self.reached[step]) and time.monotonic() < deadline:
            is_due = self.reached["failed"] or len(missing) <= max(1, len(hosts) // 10)
            if is_due and time.monotonic() > self.last_news + STRAGGLER_SECONDS[step]:
                return
            await asyncio.sleep(0.05)

    async def preside(self, host: str, expected: list[str], prepare: Callable[[], None], choose: Callable[[set[str]], Any]) -> None:
        """Calls `prepare` while the `expected` machines come. `choose` makes the roster from those that did."""
        server = await asyncio.start_server(self.listen_to, host, PORT, backlog=2048)
        beating = asyncio.create_task(self.beat())
        await asyncio.gather(asyncio.to_thread(prepare), self.wait_for("here", expected, PATIENCE_SECONDS))
        roster = choose(self.reached["here"])
        self.say(roster=roster)
        await self.wait_for("ready", roster["nodes"], PATIENCE_SECONDS)
        self.say(start=time.time() + 1)
        await self.wait_for("done", roster["nodes"])
        server.close()
        self.say(over=True)
        beating.cancel()
        await asyncio.sleep(1)


class Seat:
    """One machine's connection to the chair."""

    def __init__(self, chair: str, host: str) -> None:
        self.host = host
        self.heard: dict[str, Any] = {}
        self.news = threading.Condition()
        self.is_cut_off = False
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                self.link = socket.create_connection((chair, PORT), timeout=10)
                break
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
        self.link.settimeout(PATIENCE_SECONDS)
        threading.Thread(target=self.listen, daemon=True).start()
        self.reach("here")

    def listen(self) -> None:
        try:
            for line in self.link.makefile():
                with self.news:
                    self.heard |= json.loads(line)
                    self.news.notify_all()
        except (OSError, ValueError):
            pass
        with self.news:
            self.is_cut_off = True
            self.news.notify_all()

    def reach(self, step: str) -> None:
        try:
            self.link.sendall(f"{self.host} {step}\n".encode())
        except OSError:
            pass

    def hear(self, name: str) -> Any:
        """Waits for that piece of news. It is None if the chair is lost first."""
        with self.news:
            self.news.wait_for(lambda: name in self.heard or self.is_cut_off)
            return self.heard.get(name)
