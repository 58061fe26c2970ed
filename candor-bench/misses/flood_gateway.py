#!/usr/bin/env python3
"""Floods a gateway with misses, and reports its children's lease age and the region's failovers.

Starts and stops a region of 8 edges on loopback. Needs wrk.
"""

import argparse
import json
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

from measure import LAUNCHER, Cluster, run_cluster

Status = dict[str, Any]
SAMPLE_INTERVAL_SECONDS = 0.013


class Region:
    def __init__(self, cluster: Cluster) -> None:
        self.edges = cluster["edges"]
        self.tls = ssl.create_default_context(cafile=cluster["ca_file"])
        token = Path(cluster["token_file"]).read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}"}

    def read_status(self, edge: dict[str, Any]) -> Status:
        request = urllib.request.Request(edge["admin_url"] + "/status", headers=self.headers)
        with urllib.request.urlopen(request, context=self.tls) as response:
            return dict(json.load(response))

    def read_broadcast(self, edge: dict[str, Any]) -> Status:
        return dict(self.read_status(edge)["details"]["broadcast"])

    def count_failovers(self) -> int:
        return sum(self.read_broadcast(edge)["failover_count"] for edge in self.edges)

    def find_gateway(self) -> tuple[dict[str, Any], list[dict[str, Any]]]:
        """Returns the gateway of stripe 0 that has the most children, and those children."""
        stripes = [self.read_broadcast(edge)["stripes"][0] for edge in self.edges]
        families = []
        for gateway in self.edges:
            address = self.read_status(gateway)["address"]
            children = [
                edge
                for edge, stripe in zip(self.edges, stripes, strict=True)
                if stripe["depth"] == 1 and stripe["upstreams"][0] == address
            ]
            families.append((gateway, children))
        return max(families, key=lambda family: len(family[1]))

    def describe_interval(self, children: list[dict[str, Any]], seconds: int) -> str:
        initial_count = self.count_failovers()
        ages_millis = []
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for child in children:
                ages_millis.append(self.read_status(child)["shards"][0]["lease_age_millis"])
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        return (
            f"lease age p50 {statistics.median(ages_millis):.1f} ms,"
            f" p99 {statistics.quantiles(ages_millis, n=100)[98]:.1f} ms,"
            f" {self.count_failovers() - initial_count} failovers"
        )


def flood_gateway(region: Region, directory: Path, options: argparse.Namespace) -> None:
    gateway, children = region.find_gateway()
    script = directory / "paths.lua"
    for _ in range(options.rounds):
        idle = region.describe_interval(children, options.seconds)
        script.write_text(
            f"""index = 0
            function request() index = index + 1 return wrk.format("GET", "/{time.time_ns()}/" .. index) end"""
        )
        command = ["wrk", "-t1", "-c512", f"-d{options.seconds}", f"-s{script}", gateway["url"]]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as flood:
            flooded = region.describe_interval(children, options.seconds)
            rate = float(flood.communicate()[0].split("Requests/sec:")[1].split()[0])
        print(f"idle: {idle}; {rate:.0f} misses/s: {flooded}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=LAUNCHER, help="bin/candor of the build to measure")
    parser.add_argument("--seconds", type=int, default=10, help="the duration of a flood")
    parser.add_argument("--rounds", type=int, default=2)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        flags = ["--edges-per-region=8", "--shards=2", "--edge-heap=1GiB", "--origin-heap=1GiB"]
        with run_cluster(options.launcher, Path(directory), *flags) as cluster:
            flood_gateway(Region(cluster), Path(directory), options)


if __name__ == "__main__":
    main()
