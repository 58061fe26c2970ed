#!/usr/bin/env python3
"""Measures misses on loopback, with processes that it starts and stops. Needs Linux.

regional: the CPU time of all nodes for a read whose value another edge of the region has.
pages:    page misses per second on one core, alternating with nginx. Needs nginx and wrk.
overload: an open-loop flood of misses at an edge on one core, beside a reader of hits.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import re
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

LAUNCHER = str(Path(__file__).resolve().parents[2] / "bin" / "candor")
BODY = "x" * 150
CONNECTION_COUNT = 8
PRELOAD_CONNECTION_COUNT = 128
ONSET_MILLIS = 3000
COPY_DELAY_SECONDS = 3
Cluster = dict[str, Any]
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@contextlib.contextmanager
def run_process(command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_cluster(launcher: str, directory: Path, *flags: str) -> Iterator[Cluster]:
    command = [launcher, "cluster", "up", f"--data-dir={directory}", "--regions=1", "--secure"]
    with run_process([*command, *flags]) as process:
        while not (directory / "cluster.json").exists():
            if process.poll() is not None:
                raise RuntimeError(f"{launcher} ended with exit code {process.returncode}")
            time.sleep(0.2)
        time.sleep(10)
        yield json.loads((directory / "cluster.json").read_text())


def read_cpu_micros(pids: list[int]) -> collections.Counter[str]:
    """Returns the CPU time of the processes' threads, by name without its number."""
    micros: collections.Counter[str] = collections.Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip().rstrip("0123456789-#")
            micros[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    return micros


async def read_key(connection: Connection, key: str) -> bool:
    """Returns whether the read was a miss."""
    reader, writer = connection
    writer.write(f"GET {key} HTTP/1.1\r\nHost: edge\r\n\r\n".encode())
    head = await reader.readuntil(b"\r\n\r\n")
    if not head.startswith(b"HTTP/1.1 200") or await reader.readexactly(len(BODY)) != BODY.encode():
        raise RuntimeError(f"wrong answer for {key}: {head!r}")
    return b"fwd=miss" in head


async def read_keys(connections: list[Connection], keys: list[str], rate: float) -> list[float]:
    """Reads rate keys a second, and returns the latency of each miss in ms."""
    start = time.monotonic()
    latencies: list[float] = []

    async def read_share(offset: int) -> None:
        for index in range(offset, len(keys), len(connections)):
            await asyncio.sleep(start + index / rate - time.monotonic())
            sent = time.monotonic()
            if await read_key(connections[offset], keys[index]):
                latencies.append((time.monotonic() - sent) * 1000)

    await asyncio.gather(*map(read_share, range(len(connections))))
    return latencies


async def measure_regional(cluster: Cluster, options: argparse.Namespace) -> None:
    tls = ssl.create_default_context(cafile=cluster["ca_file"])
    round_keys = options.rate * options.seconds
    keys = [f"/keys/{index}" for index in range(options.warm_up + options.rounds * round_keys)]
    token = Path(cluster["token_file"]).read_text().strip()
    for offset in range(0, len(keys), 2000):
        lines = "".join(
            json.dumps({"key": key, "value": BODY}) + "\n" for key in keys[offset:][:2000]
        )
        url = cluster["origins"][0]["url"] + "/_candor/batch"
        batch = urllib.request.Request(url, lines.encode(), {"Authorization": f"Bearer {token}"})
        (await asyncio.to_thread(urllib.request.urlopen, batch, context=tls)).close()
    edges = []
    for edge in cluster["edges"]:
        address = urllib.parse.urlsplit(edge["url"])
        edges.append(
            [
                await asyncio.open_connection(address.hostname, address.port, ssl=tls)
                for _ in range(PRELOAD_CONNECTION_COUNT)
            ]
        )
    # Of four edges, the owner, its standby and the spare get every value. The fourth one misses.
    for connections in edges:
        await read_keys(connections, keys[:50], 1000)
    readers = []
    for index, connections in enumerate(edges):
        offset = 50 * (index + 1)
        sample = keys[offset:][:50]
        await read_keys(edges[index - 1], sample, 1000)
        await asyncio.sleep(COPY_DELAY_SECONDS)
        if len(await read_keys(connections, sample, 1000)) == len(sample):
            readers.append(index)
    await read_keys(edges[readers[0] - 1], keys, 1e9)
    connections = edges[readers[0]][:CONNECTION_COUNT]
    await read_keys(connections, keys[: options.warm_up], 4000)
    pids = [node["pid"] for node in cluster["edges"] + cluster["origins"]]
    for offset in range(options.warm_up, len(keys), round_keys):
        before = read_cpu_micros(pids)
        await asyncio.sleep(options.seconds)
        idle = read_cpu_micros(pids)
        latencies = await read_keys(connections, keys[offset:][:round_keys], options.rate)
        added = (read_cpu_micros(pids) - idle) - (idle - before)
        threads = ", ".join(
            f"{name} {micros / round_keys:.0f}" for name, micros in added.most_common(5)
        )
        print(
            f"{added.total() / round_keys:.0f} us per read ({threads}); {len(latencies)} misses,"
            f" p50 {statistics.median(latencies):.2f} ms, p99 {statistics.quantiles(latencies, n=100)[98]:.2f} ms",
            flush=True,
        )


def format_latencies(seconds: list[float]) -> str:
    if len(seconds) < 2:
        return str(len(seconds))
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    return (
        f"{len(seconds)} (p50 {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms)"
    )


async def connect_cleartext(node: dict[str, Any]) -> Connection:
    address = urllib.parse.urlsplit(node["url"])
    return await asyncio.open_connection(address.hostname, address.port)


def write_value(cluster: Cluster, key: str, value: str) -> float:
    """Returns the time of the acknowledgement."""
    token = Path(cluster["token_file"]).read_text().strip()
    url = cluster["origins"][0]["url"] + "/_candor/batch"
    line = json.dumps({"key": key, "value": value}).encode()
    urllib.request.urlopen(
        urllib.request.Request(url, line, {"Authorization": f"Bearer {token}"})
    ).close()
    return time.monotonic()


class PipelinedClient:
    """Sends reads without waiting, and records each answer's latency from its scheduled time."""

    def __init__(self, connection: Connection, latencies: dict[bytes, list[float]]) -> None:
        self.reader, self.writer = connection
        self.latencies = latencies
        self.scheduled: collections.deque[float] = collections.deque()
        self.task = asyncio.create_task(self.read_answers())

    def send_reads(self, keys: list[str], scheduled: float) -> None:
        self.writer.write(
            "".join(f"GET {key} HTTP/1.1\r\nHost: edge\r\n\r\n" for key in keys).encode()
        )
        self.scheduled.extend([scheduled] * len(keys))

    async def read_answers(self) -> None:
        remainder = b""
        while chunk := await self.reader.read(1 << 20):
            text = remainder + chunk
            for status in re.findall(rb"HTTP/1.1 (\d\d\d)", text):
                self.latencies[status].append(time.monotonic() - self.scheduled.popleft())
            remainder = text[-11:]


async def measure_overload(cluster: Cluster, options: argparse.Namespace) -> None:
    edge = cluster["edges"][0]
    edge_core, *other_cores = sorted(os.sched_getaffinity(0))
    write_value(cluster, "/hit", BODY)
    for round_index in range(-2, options.rounds):
        if round_index == 0:
            set_affinity(
                [os.getpid()] + [origin["pid"] for origin in cluster["origins"]], other_cores
            )
            set_affinity([edge["pid"]], [edge_core])
        latencies: dict[bytes, list[float]] = collections.defaultdict(list)
        hit_latencies: dict[bytes, list[float]] = collections.defaultdict(list)
        clients = [PipelinedClient(await connect_cleartext(edge), latencies) for _ in range(64)]
        prober = PipelinedClient(await connect_cleartext(edge), hit_latencies)
        start = time.monotonic()
        for step in range(options.seconds * 1000):
            await asyncio.sleep(start + step / 1000 - time.monotonic())
            keys = [
                f"/absent/{round_index}/{step}/{index}" for index in range(options.rate // 1000)
            ]
            clients[step % len(clients)].send_reads(keys, start + step / 1000)
            if step == ONSET_MILLIS:
                onset = max(max(times, default=0) for times in latencies.values())
                latencies.clear()
                hit_latencies.clear()
            if step % 5 == 0:
                prober.send_reads(["/hit"], start + step / 1000)
        await asyncio.sleep(3)
        if round_index >= 0:
            print(
                f"slowest of the first {ONSET_MILLIS} ms: {onset * 1000:.0f} ms; then"
                f" served {format_latencies(latencies[b'404'])}, refused {format_latencies(latencies[b'503'])},"
                f" unanswered {sum(len(client.scheduled) for client in clients)},"
                f" hits {format_latencies(hit_latencies[b'200'])}, refused hits {len(hit_latencies[b'503'])}",
                flush=True,
            )
        for client in [*clients, prober]:
            client.task.cancel()
            client.writer.close()


def set_affinity(pids: list[int], cores: list[int]) -> None:
    for pid in pids:
        subprocess.run(
            ["taskset", "-apc", ",".join(map(str, cores)), str(pid)],
            check=False,
            capture_output=True,
        )


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def create_nginx_command(directory: Path, core: int, http_settings: str) -> list[str]:
    directory.mkdir()
    (directory / "nginx.conf").write_text(
        f"""daemon off; master_process off; pid nginx.pid; events {{ worker_connections 4096; }}
        http {{ access_log off; keepalive_requests 1000000000; client_body_temp_path temp;
          proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
          {http_settings} }}"""
    )
    return ["taskset", "-c", str(core), "nginx", "-estderr", f"-p{directory}", "-cnginx.conf"]


def count_page_misses(url: str, script: Path, core: int, seconds: int) -> float:
    """Returns the requests per second, each for a path that was never read."""
    script.write_text(
        f"""index = 0
        function request() index = index + 1 return wrk.format("GET", "/{time.time_ns()}/" .. index) end"""
    )
    command = ["taskset", "-c", str(core), "wrk", "-t1", "-c96", f"-d{seconds}", f"-s{script}", url]
    report = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    if "Non-2xx" in report:
        raise RuntimeError(f"requests to {url} failed:\n{report}")
    return float(report.split("Requests/sec:")[1].split()[0])


def measure_pages(directory: Path, options: argparse.Namespace) -> None:
    server_core, client_core, *other_cores = sorted(os.sched_getaffinity(0))
    backend_port, nginx_port = find_free_port(), find_free_port()
    backend = f"""server {{ listen 127.0.0.1:{backend_port};
        location / {{ add_header Cache-Control max-age=600; return 200 "{BODY}"; }} }}"""
    proxy = f"""proxy_cache_path cache levels=1:2 keys_zone=pages:512m use_temp_path=off;
        upstream backend {{ server 127.0.0.1:{backend_port}; keepalive 128; keepalive_requests 1000000000; }}
        server {{ listen 127.0.0.1:{nginx_port}; location / {{ proxy_pass http://backend;
          proxy_cache pages; proxy_http_version 1.1; proxy_set_header Connection ""; }} }}"""
    config = directory / "routes.yaml"
    config.write_text(
        f'routes: [{{path: "/**", upstream: "http://127.0.0.1:{backend_port}", access: public}}]'
    )
    os.sched_setaffinity(0, other_cores)
    flags = ["--edges-per-region=1", "--shards=4", f"--config={config}", "--set=http.tls=false"]
    with (
        run_process(create_nginx_command(directory / "backend", other_cores[0], backend)),
        run_process(create_nginx_command(directory / "nginx", server_core, proxy)),
        run_cluster(
            options.launcher,
            directory / "cluster",
            *flags,
            "--edge-java-options=-XX:ActiveProcessorCount=1",
        ) as cluster,
    ):
        edge = cluster["edges"][0]
        script = directory / "paths.lua"
        for _ in range(options.warm_up // 10_000):
            count_page_misses(edge["url"], script, client_core, 3)
        set_affinity([edge["pid"]], [server_core])
        for _ in range(options.rounds):
            before = read_cpu_micros([edge["pid"]])
            rate = count_page_misses(edge["url"], script, client_core, options.seconds)
            used = read_cpu_micros([edge["pid"]]) - before
            peer_rate = count_page_misses(
                f"http://127.0.0.1:{nginx_port}", script, client_core, options.seconds
            )
            threads = ", ".join(
                f"{name} {micros / rate / options.seconds:.1f}"
                for name, micros in used.most_common(5)
            )
            print(
                f"candor {rate:.0f}/s (us: {threads}), nginx {peer_rate:.0f}/s: {rate / peer_rate:.2f}x",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("kind", choices=["regional", "pages", "overload"])
    parser.add_argument("--launcher", default=LAUNCHER, help="bin/candor of the build to measure")
    parser.add_argument("--rate", type=int, default=1000, help="misses per second")
    parser.add_argument("--seconds", type=int, default=5, help="the duration of a round")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--warm-up", type=int, default=100_000, help="reads before the first round")
    parser.add_argument(
        "--directory", default="/dev/shm", help="holds the stores and nginx's cache"
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        if options.kind == "pages":
            measure_pages(Path(directory), options)
        elif options.kind == "overload":
            flags = ["--edges-per-region=1", "--set=http.tls=false", "--edge-heap=3GiB"]
            with run_cluster(options.launcher, Path(directory), *flags) as cluster:
                asyncio.run(measure_overload(cluster, options))
        else:
            with run_cluster(
                options.launcher, Path(directory), "--edges-per-region=4", "--shards=1"
            ) as cluster:
                asyncio.run(measure_regional(cluster, options))


if __name__ == "__main__":
    main()
