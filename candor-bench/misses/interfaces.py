#!/usr/bin/env python3
"""Times each read interface of one edge with TLS, for small and large JSON values.

Prints the edge's CPU time for a hit, and the median delay of a watch event after its write's
acknowledgement. Needs Linux, nginx, curl and h2load (Debian's nghttp2-client).
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

import measure

BODY_SIZES = {"small": 150, "large": 200_000}
H2LOAD_FLAGS: dict[str, list[str]] = {"HTTP/1.1": ["--h1"], "HTTP/2": []}
CURL_FLAGS = {"HTTP/1.1": "--http1.1", "HTTP/2": "--http2"}
EVENT_COUNT = 100


def create_body(byte_count: int) -> str:
    """Returns an order book of about byte_count bytes."""
    levels = [
        {"price": random.randrange(100_000, 1_000_000), "size": random.randrange(100, 1_000)}
        for _ in range(byte_count // 28)
    ]
    return json.dumps(levels, separators=(",", ":"))


def write_value(cluster: measure.Cluster, key: str, body: str) -> None:
    address = urllib.parse.urlsplit(cluster["origins"][0]["url"]).netloc
    tls = ssl.create_default_context(cafile=cluster["ca_file"])
    token = Path(cluster["token_file"]).read_text().strip()
    with contextlib.closing(http.client.HTTPSConnection(address, context=tls)) as connection:
        connection.request("PUT", key, body.encode(), {"Authorization": f"Bearer {token}"})
        if (status := connection.getresponse().status) >= 300:
            raise RuntimeError(f"PUT {key} returned status {status}")


def measure_hit_micros(cluster: measure.Cluster, target: str, protocol: str, seconds: int) -> float:
    """Returns the CPU time for a hit, without that of the JIT compilers."""
    edge = cluster["edges"][0]
    command = ["h2load", *H2LOAD_FLAGS[protocol], "-c16", f"-D{seconds}", edge["url"] + target]
    before = measure.read_cpu_micros([edge["pid"]])
    report = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    used = measure.read_cpu_micros([edge["pid"]]) - before
    counts = re.search(r"status codes: (\d+) 2xx, 0 3xx, 0 4xx, 0 5xx", report)
    if counts is None:
        raise RuntimeError(f"requests for {target} failed:\n{report}")
    return sum(micros for name, micros in used.items() if "Compiler" not in name) / int(counts[1])


def measure_event_millis(cluster: measure.Cluster, byte_count: int, protocol: str) -> float:
    url = cluster["edges"][0]["url"] + "/_candor/watch?key=/watched&checks_age"
    command = ["curl", "-sN", "--cacert", cluster["ca_file"], CURL_FLAGS[protocol], url]
    body = create_body(byte_count)
    delays: list[float] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE) as curl:
        assert curl.stdout is not None
        try:
            for _ in range(EVENT_COUNT):
                marker = str(time.time_ns())
                write_value(cluster, "/watched", f"[{marker},{body}]")
                acknowledged = time.monotonic()
                next(line for line in curl.stdout if marker.encode() in line)
                delays.append(time.monotonic() - acknowledged)
        finally:
            curl.terminate()
    return statistics.median(delays) * 1000


def measure_interfaces(cluster: measure.Cluster, options: argparse.Namespace) -> None:
    targets = []
    for name, byte_count in BODY_SIZES.items():
        for index in (1, 2):
            write_value(cluster, f"/{name}{index}", create_body(byte_count))
        targets += [f"/{name}1", f"/_candor/snapshot?key=/{name}1&key=/{name}2", f"/page/{name}"]
    for _ in range(options.warm_up_rounds):
        for target in targets:
            for protocol in H2LOAD_FLAGS:
                measure_hit_micros(cluster, target, protocol, options.seconds)
    print("; ".join(H2LOAD_FLAGS))
    for target in targets:
        costs = (measure_hit_micros(cluster, target, each, options.seconds) for each in H2LOAD_FLAGS)
        print(f"{target}: {'; '.join(f'{micros:.0f}' for micros in costs)} us", flush=True)
    for name, byte_count in BODY_SIZES.items():
        delays = (measure_event_millis(cluster, byte_count, each) for each in CURL_FLAGS)
        print(f"{name} event: {'; '.join(f'{millis:.1f}' for millis in delays)} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=measure.LAUNCHER, help="bin/candor of the build to measure")
    parser.add_argument("--seconds", type=int, default=1, help="the duration of one measurement")
    parser.add_argument("--warm-up-rounds", type=int, default=3, help="untimed rounds over all hits")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "page").mkdir()
        for name, byte_count in BODY_SIZES.items():
            (directory / "page" / name).write_text(create_body(byte_count))
        port = measure.find_free_port()
        backend = f"server {{ listen 127.0.0.1:{port}; root {directory}; add_header Cache-Control max-age=600; }}"
        config = directory / "routes.yaml"
        config.write_text(
            f'routes: [{{path: "/page/**", upstream: "http://127.0.0.1:{port}", access: public}},'
            ' {path: "/**", access: public}]'
        )
        nginx = measure.create_nginx_command(directory / "backend", max(os.sched_getaffinity(0)), backend)
        flags = ["--edges-per-region=1", "--shards=1", f"--config={config}", "--set=http.threads=2"]
        with (
            measure.run_process(nginx),
            measure.run_cluster(options.launcher, directory / "cluster", *flags) as cluster,
        ):
            measure_interfaces(cluster, options)


if __name__ == "__main__":
    main()
