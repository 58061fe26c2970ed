#!/usr/bin/env python3
"""Measures the delay of watch events after the acknowledgement of their write. Needs Linux.

Each watcher follows its own key, and one of --shared-keys others. One key changes at a time. The
edge runs on the last permitted core. Both times are the kernel's receive timestamps, because
this client also reads tens of thousands of heartbeats a second, and can lag.
"""

import argparse
import contextlib
import os
import select
import socket
import struct
import tempfile
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

import measure

SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
EVENT_TIMEOUT_SECONDS = 10


class Client:
    """The connections of all watchers and of one writer."""

    def __init__(self, cluster: measure.Cluster) -> None:
        self.poller = select.epoll()
        self.sockets: dict[int, socket.socket] = {}
        self.token = Path(cluster["token_file"]).read_text().strip()
        self.writer = self.connect_socket(cluster["origins"][0]["url"])

    def connect_socket(self, url: str) -> socket.socket:
        address = urllib.parse.urlsplit(url)
        connection = socket.create_connection((address.hostname, address.port or 80))
        connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.sockets[connection.fileno()] = connection
        self.poller.register(connection, select.EPOLLIN)
        return connection

    def read_chunks(self, timeout_seconds: float) -> Iterator[tuple[socket.socket, bytes, float]]:
        """Yields what has arrived, with the arrival time of its last segment."""
        for descriptor, _ in self.poller.poll(timeout_seconds, len(self.sockets)):
            connection = self.sockets[descriptor]
            chunk, ancillary, _, _ = connection.recvmsg(1 << 14, socket.CMSG_SPACE(TIMESPEC.size))
            if not chunk or (chunk.startswith(b"HTTP/") and not chunk.startswith(b"HTTP/1.1 2")):
                raise RuntimeError(f"{connection} was closed or refused: {chunk!r}")
            seconds, nanos = TIMESPEC.unpack(ancillary[0][2]) if ancillary else (time.time(), 0)
            yield connection, chunk, seconds + nanos / 1e9

    def measure_delays(self, key: str, watcher_count: int) -> list[float]:
        """Writes key, and returns the delay of each of its watchers' events in seconds."""
        value = str(time.time_ns())
        self.writer.sendall(
            f"PUT {key} HTTP/1.1\r\nHost: origin\r\nAuthorization: Bearer {self.token}\r\n"
            f"Content-Length: {len(value)}\r\n\r\n{value}".encode()
        )
        marker = value.encode()
        acknowledged = 0.0
        arrivals: list[float] = []
        deadline = time.monotonic() + EVENT_TIMEOUT_SECONDS
        while not acknowledged or len(arrivals) < watcher_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{len(arrivals)} of {watcher_count} watchers got {key}")
            for connection, chunk, arrival in self.read_chunks(1):
                if connection is self.writer:
                    acknowledged = arrival
                elif marker in chunk:
                    arrivals.append(arrival)
        return [arrival - acknowledged for arrival in arrivals]


def measure_watches(cluster: measure.Cluster, options: argparse.Namespace) -> None:
    edge = cluster["edges"][0]
    edge_core, *other_cores = sorted(os.sched_getaffinity(0), reverse=True)
    client = Client(cluster)
    for index in range(options.watchers):
        query = f"checks_age&key=/own/{index}&key=/shared/{index % options.shared_keys}"
        request = f"GET /_candor/watch?{query} HTTP/1.1\r\nHost: edge\r\n\r\n"
        client.connect_socket(edge["url"]).sendall(request.encode())
    for round_index in range(-options.warm_up_rounds, options.rounds):
        if round_index == 0:
            measure.set_affinity([os.getpid(), cluster["origins"][0]["pid"]], other_cores)
            measure.set_affinity([edge["pid"]], [edge_core])
        before = measure.read_cpu_micros([edge["pid"]])
        start = time.monotonic()
        delays: list[float] = []
        while time.monotonic() < start + options.seconds:
            key = f"/shared/{time.time_ns() // 1000 % options.shared_keys}"
            delays += client.measure_delays(key, options.watchers // options.shared_keys)
            # The next write must not be in phase with the edge's polls.
            resumption = time.monotonic() + time.time_ns() // 1000 % 10_000 / 1e6
            while time.monotonic() < resumption:
                list(client.read_chunks(0.001))
        micros = (measure.read_cpu_micros([edge["pid"]]) - before).total()
        if round_index >= 0:
            cores = micros / 1e6 / (time.monotonic() - start)
            print(f"events {measure.format_latencies(delays)}; edge {cores:.2f} cores", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=measure.LAUNCHER, help="bin/candor of the build to measure")
    parser.add_argument("--seconds", type=int, default=5, help="the duration of a round")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--warm-up-rounds", type=int, default=3)
    parser.add_argument("--watchers", type=int, default=10_000)
    parser.add_argument("--shared-keys", type=int, default=100)
    options = parser.parse_args()
    flags = ["--edges-per-region=1", "--shards=1", "--edge-heap=4GiB", "--set=http.tls=false", "--set=http.threads=1"]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        measure_watches(stack.enter_context(measure.run_cluster(options.launcher, directory, *flags)), options)


if __name__ == "__main__":
    main()
