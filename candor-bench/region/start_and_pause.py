#!/usr/bin/env python3
"""Starts one region at once, then pauses all its edges, and reports how fast each phase ends.

An edge is ready while its /status shows a lease of every shard. Dials are the kernel's count of
outgoing TCP connections, so the script runs in a new network namespace. It needs Linux.
"""

import argparse
import asyncio
import json
import os
import random
import re
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "candor"
PORTS_PER_NODE = 4
ADMIN_PORT_OFFSET = 2
POLL_INTERVAL_SECONDS = 1.0
ORIGIN_POLL_INTERVAL_SECONDS = 0.2
PROGRESS_INTERVAL_SECONDS = 5
THREAD_KINDS = {"mesh": "stream", "reads": "reads", "handshake": "handshakes", "http": "admin", "admin": "admin",
                "C1": "JIT", "C2": "JIT", "Z": "GC"}


class AdminClient:
    """Reads one node's /status on a persistent connection."""

    dial_count = 0

    def __init__(self, port: int, tls: ssl.SSLContext, token: str) -> None:
        self.port = port
        self.tls = tls
        self.request = f"GET /status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def read_status(self) -> dict[str, Any]:
        """Returns an empty status if the node does not answer with one."""
        try:
            if self.streams is None:
                AdminClient.dial_count += 1
                self.streams = await asyncio.open_connection("127.0.0.1", self.port, ssl=self.tls)
            reader, writer = self.streams
            writer.write(self.request)
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            body = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            return dict(json.loads(body)) if head.startswith(b"http/1.1 200") else {}
        except (OSError, asyncio.IncompleteReadError):
            self.streams = None
            return {}


class Phase:
    """The observations between one start time and the next."""

    def __init__(self, process_ids: list[int]) -> None:
        self.start_time = time.monotonic()
        self.initial_dial_count = count_mesh_dials()
        self.initial_cpu_seconds = read_cpu_seconds(process_ids)
        self.ready_seconds_by_port: dict[int, float] = {}
        self.lapse_count = 0
        self.max_subscriber_count = 0

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self.start_time

    def record_edge(self, port: int, is_ready: bool) -> None:
        if is_ready:
            self.ready_seconds_by_port.setdefault(port, self.get_elapsed_seconds())
        elif self.ready_seconds_by_port.pop(port, None) is not None:
            self.lapse_count += 1

    def format_report(self, edge_count: int, process_ids: list[int]) -> str:
        times = sorted(self.ready_seconds_by_port.values())
        indexes = {f"{percent}%": (edge_count * percent + 99) // 100 - 1 for percent in (50, 90, 100)}
        percentiles = [f"{name} {times[index]:.1f} s" if index < len(times) else f"{name} never"
                       for name, index in indexes.items()]
        cpu_seconds = read_cpu_seconds(process_ids) - self.initial_cpu_seconds
        return (f"ready {', '.join(percentiles)}; {len(times)} ready and {self.lapse_count} lapses in "
                f"{self.get_elapsed_seconds():.0f} s; "
                f"{(count_mesh_dials() - self.initial_dial_count) / edge_count:.1f} dials per edge; "
                f"at most {self.max_subscriber_count} subscribers at an origin\n"
                f"  CPU s {cpu_seconds.total():.0f}: "
                + ", ".join(f"{kind} {seconds:.0f}" for kind, seconds in cpu_seconds.most_common()))


def count_mesh_dials() -> int:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("ActiveOpens")]) - AdminClient.dial_count


def read_cpu_seconds(process_ids: list[int]) -> Counter[str]:
    """Returns whole CPU seconds by thread kind. The threads that have ended count as "other"."""
    ticks: Counter[str] = Counter()
    for process_id in process_ids:
        ticks["other"] += read_name_and_ticks(Path(f"/proc/{process_id}"))[1]
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            name, tick_count = read_name_and_ticks(thread)
            kinds = [kind for prefix, kind in THREAD_KINDS.items() if name.startswith(prefix)]
            ticks[kinds[0] if kinds else "other"] += tick_count
            ticks["other"] -= tick_count
    return Counter({kind: tick_count // os.sysconf("SC_CLK_TCK") for kind, tick_count in ticks.items()})


def read_name_and_ticks(directory: Path) -> tuple[str, int]:
    try:
        name, _, rest = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    except (FileNotFoundError, ProcessLookupError):
        return "", 0
    return name, sum(map(int, rest.split()[11:13]))


class Region:
    def __init__(self, options: argparse.Namespace, directory: Path, launcher_id: int) -> None:
        self.options = options
        self.directory = directory
        self.launcher_id = launcher_id
        self.phase = Phase([])
        self.statuses_by_port: dict[int, dict[str, Any]] = {}

    def list_edge_processes(self) -> list[int]:
        children = "".join(path.read_text() for path in Path(f"/proc/{self.launcher_id}/task").glob("*/children"))
        return [int(child) for child in children.split() if b"\0edge\0" in Path(f"/proc/{child}/cmdline").read_bytes()]

    async def poll_edge(self, client: AdminClient) -> None:
        await asyncio.sleep(random.uniform(0, POLL_INTERVAL_SECONDS))
        while True:
            phase = self.phase
            status = self.statuses_by_port[client.port] = await client.read_status()
            shards = status.get("shards", [])
            phase.record_edge(client.port, bool(shards) and all(shard["serving"] for shard in shards))
            await asyncio.sleep(POLL_INTERVAL_SECONDS * random.uniform(0.5, 1.5))

    async def poll_origin(self, client: AdminClient) -> None:
        while True:
            count = (await client.read_status()).get("details", {}).get("subscriber_count", 0)
            self.phase.max_subscriber_count = max(self.phase.max_subscriber_count, count)
            await asyncio.sleep(ORIGIN_POLL_INTERVAL_SECONDS)

    async def print_progress(self) -> None:
        while True:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            statuses = [status for status in self.statuses_by_port.values() if status]
            sizes = sorted(status["member_count"] for status in statuses) or [0]
            streams = [status["details"]["broadcast"] for status in statuses]
            gateway_count = sum(any(stripe["is_gateway"] for stripe in stream["stripes"]) for stream in streams)
            interval_millis = statistics.median([stream.get("push_interval_millis", 0) for stream in streams] or [0])
            print(f"{self.phase.get_elapsed_seconds():3.0f} s: {len(statuses)} up, "
                  f"{len(self.phase.ready_seconds_by_port)} ready, {gateway_count} gateways, "
                  f"views {sizes[0]}/{sizes[len(sizes) // 2]}/{sizes[-1]}, pushes {interval_millis:.0f} ms",
                  file=sys.stderr, flush=True)

    async def start_polling(self) -> list[asyncio.Task[None]]:
        while not (self.directory / "logs").exists():
            await asyncio.sleep(0.1)
        tls = ssl.create_default_context(cafile=self.directory / "credentials" / "ca.crt")
        token = (self.directory / "credentials" / "token").read_text().strip()
        first_port = json.loads((self.directory / "layout.json").read_text())["first_port"] + ADMIN_PORT_OFFSET
        return [asyncio.create_task(self.print_progress())] + [
            asyncio.create_task((self.poll_origin if index < self.options.shards else self.poll_edge)(
                AdminClient(first_port + index * PORTS_PER_NODE, tls, token)))
            for index in range(self.options.shards + self.options.edges)]

    async def finish_phase(self, name: str, min_seconds: float) -> bool:
        """Prints the report once all edges are ready and know each other. Returns false after the timeout."""
        is_ready = False
        while not is_ready and self.phase.get_elapsed_seconds() < self.options.timeout:
            await asyncio.sleep(0.1)
            is_ready = (len(self.phase.ready_seconds_by_port) == self.options.edges
                        and (self.directory / "cluster.json").exists()
                        and self.phase.get_elapsed_seconds() >= min_seconds)
        print(f"{name}: {self.phase.format_report(self.options.edges, self.list_edge_processes())}", flush=True)
        return is_ready

    async def measure_phases(self) -> bool:
        tasks = await asyncio.wait_for(self.start_polling(), self.options.timeout)
        try:
            if not await self.finish_phase("start", 0):
                return False
            process_ids = self.list_edge_processes()
            self.phase = Phase(process_ids)
            if not await self.finish_phase("idle", self.options.observation):
                return False
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            try:
                await asyncio.sleep(self.options.pause)
                self.phase = Phase(process_ids)
            finally:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGCONT)
            return await self.finish_phase("after the pause", self.options.observation)
        finally:
            for task in tasks:
                task.cancel()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--edges", type=int, default=1333, help="edges in the region")
    parser.add_argument("--edges-per-process", type=int, default=84, help="edges in one JVM")
    parser.add_argument("--shards", type=int, default=4, help="origins")
    parser.add_argument("--pause", type=float, default=10, help="seconds for which every edge is stopped")
    parser.add_argument("--observation", type=float, default=10, help="least seconds before and after the pause")
    parser.add_argument("--timeout", type=float, default=120, help="most seconds for each phase")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="the bin/candor to measure")
    parser.add_argument("--log", type=Path, default=os.devnull, help="the file that receives the nodes' logs")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("cluster_options", nargs="*", help="further options of 'cluster up', after --")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if not options.is_isolated:
        os.execvp("unshare", ["unshare", "--net", "--map-root-user", sys.executable, __file__, "--is-isolated",
                              *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(prefix="candor-region") as directory:
        command = [options.launcher, "cluster", "up", "--regions=1", f"--edges-per-region={options.edges}",
                   f"--edges-per-process={options.edges_per_process}", f"--shards={options.shards}", "--secure",
                   "--edge-heap=3GiB", "--set=http.tls=false", "--set=edge.cache_size=4MiB", "--set=http.threads=1",
                   f"--data-dir={directory}", *options.cluster_options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            try:
                is_ready = asyncio.run(Region(options, Path(directory), launcher.pid).measure_phases())
                logs = "".join(path.read_text() for path in Path(directory, "logs").iterdir())
                options.log.write_text(logs)
            finally:
                launcher.terminate()
    print(len(re.findall("has not responded", logs)), "stalls of 2 s in the logs")
    return 0 if is_ready else 1


if __name__ == "__main__":
    sys.exit(main())
