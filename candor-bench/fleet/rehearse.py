#!/usr/bin/env python3
"""Runs a fleet on one machine, with a network namespace for each host, and counts the packets between hosts.

The phases are a mass start, an idle period, the load, and an idle period in which the region must recover.
When a scenario asks the operator to cut hosts off, this script does.
With --max-packets, a host drops what exceeds that rate, in and out together. That needs nft.
The script needs Linux, root and ip.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

FLEET_DIRECTORY = Path(__file__).resolve().parent
LAUNCHER = os.environ.get("CANDOR", str(FLEET_DIRECTORY.parents[1] / "bin" / "candor"))
REPORT_INTERVAL_SECONDS = 5
CUT_REQUEST = re.compile(r"cut off (.*) after (\S+Z).* before (\S+Z)")
# Every process of the fleet ends with the PID namespace. Its first process is a shell, which reaps ended workers.
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit', "init"]


class Host:
    """A network namespace on the bridge."""

    def __init__(self, index: int, role: str, options: argparse.Namespace) -> None:
        self.name = f"10.0.0.{index + 1}"
        self.role = role
        self.index = index
        cpus = options.origin_cpus if role == "origin" else options.edge_cpus
        self.command_prefix = ["taskset", "-c", cpus] if cpus else []
        self.directory: Path = options.data_dir / self.name
        self.process_id = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{self.process_id}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        # Without segmentation offload, the counters and the limit see packets of at most one MTU.
        run_shell(f"ip link add veth{index} gso_max_segs 1 type veth peer name eth0 gso_max_segs 1 "
                  f"netns {self.process_id} && ip link set veth{index} master bridge0 up")
        self.run_shell(f"ip link set lo up && ip address add {self.name}/24 dev eth0 && ip link set eth0 up")
        if role == "edge" and options.max_packets:
            # An egress drop would be reported to the sender, so the bridge applies the limit.
            rate = f"rate over {options.max_packets}/second burst {options.max_packets // 10} packets"
            run_shell(f"nft 'add limit bridge fleet host{index} {{ {rate}; }}'")
            for match in ("iifname", "oifname"):
                run_shell(f"nft add rule bridge fleet limits {match} veth{index} limit name host{index} drop")

    def start_process(self, *command: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(["nsenter", f"--net=/proc/{self.process_id}/ns/net", *self.command_prefix, *command])

    def run_shell(self, command: str) -> None:
        wait_for_success([self.start_process("sh", "-c", command)])

    def start_step(self, *arguments: str) -> subprocess.Popen[bytes]:
        return self.start_process(str(FLEET_DIRECTORY / "node"), str(self.directory), *arguments)

    def read_counters(self) -> Counter[str]:
        """Returns the host's totals. Dials and connections include those of its load generator."""
        directory = Path(f"/proc/{self.process_id}/net")
        devices = {line.split()[0]: line.split() for line in (directory / "dev").read_text().splitlines()}
        names, values = (line.split() for line in (directory / "snmp").read_text().splitlines() if line[:4] == "Tcp:")
        return Counter({"packets": int(devices["eth0:"][2]) + int(devices["eth0:"][10]),
                        "local packets": int(devices["lo:"][10]),
                        "dials": int(values[names.index("ActiveOpens")]),
                        "sockets": int(values[names.index("CurrEstab")])})


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def wait_for_success(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        if process.wait() != 0:
            sys.exit(f"rehearse: {process.args!r} exited with {process.returncode}")


def print_counters(hosts: list[Host]) -> None:
    """Prints the mean and the maximum over the hosts, until the program ends."""
    start_time = time.monotonic()
    previous = [host.read_counters() for host in hosts]
    while True:
        time.sleep(REPORT_INTERVAL_SECONDS)
        current = [host.read_counters() for host in hosts]
        columns = {f"{name}/s": [(new[name] - old[name]) / REPORT_INTERVAL_SECONDS
                                 for old, new in zip(previous, current)] for name in ("packets", "local packets")}
        columns |= {name: [float(counters[name]) for counters in current] for name in ("dials", "sockets")}
        print(f"{time.monotonic() - start_time:4.0f} s, an edge host has: "
              + "; ".join(f"{statistics.mean(values):.0f} {name} (at most {max(values):.0f})"
                          for name, values in columns.items()), flush=True)
        previous = current


def apply_requested_cuts(hosts: list[Host]) -> None:
    """Moves the hosts that the first host's log names to a second bridge, within the requested times."""
    with (hosts[0].directory / "run.log").open() as log:
        while True:
            line = log.readline()
            request = CUT_REQUEST.search(line)
            if not line:
                time.sleep(0.2)
            elif request:
                for bridge, instant, offset_seconds in (("bridge1", request[2], 2), ("bridge0", request[3], -3)):
                    time.sleep(max(0, datetime.fromisoformat(instant).timestamp() + offset_seconds - time.time()))
                    for host in hosts:
                        if host.name in re.findall(r"[\d.]+", request[1]):
                            run_shell(f"ip link set veth{host.index} master {bridge}")


def run_rehearsal(options: argparse.Namespace) -> None:
    options.data_dir.mkdir(parents=True)
    for bridge in ("bridge0", "bridge1"):
        run_shell(f"ip link add {bridge} type bridge && ip link set {bridge} up")
    if options.max_packets:
        run_shell("nft 'add table bridge fleet; "
                  "add chain bridge fleet limits { type filter hook forward priority 0; }'")
    origin_hosts = [Host(index, "origin", options) for index in range(options.origin_hosts)]
    edge_hosts = [Host(options.origin_hosts + index, "edge", options) for index in range(options.hosts)]
    hosts = origin_hosts + edge_hosts
    hosts_file = options.data_dir / "hosts.txt"
    hosts_file.write_text("".join(f"{host.name} {host.role}s {host.role}\n" for host in hosts))
    subprocess.run([LAUNCHER, "fleet", "init", options.data_dir / "fleet"], check=True)
    flags = ["--hosts", str(hosts_file), "--credentials", str(options.data_dir / "fleet" / "credentials"),
             *options.up_flags.split()]
    wait_for_success([host.start_step("start", "--host", host.name, *flags) for host in origin_hosts])
    if options.preload_keys:
        wait_for_success([host.start_step("preload", "--keys", str(options.preload_keys)) for host in origin_hosts])
    threading.Thread(target=print_counters, args=[edge_hosts], daemon=True).start()
    wait_for_success([host.start_step("start", "--host", host.name, *flags) for host in edge_hosts])
    print("Idle", flush=True)
    time.sleep(options.idle_seconds)
    if options.bench_flags:
        print("Load", flush=True)
        plan_file = options.data_dir / "plan.txt"
        plan_file.write_text(options.plan.read_text() if options.plan else f"load: {options.bench_flags}\n")
        common_flags = ["--", *options.bench_flags.split()] if options.plan else []
        wait_for_success([host.start_step("run", "--plan", str(plan_file), "--output-dir", str(options.data_dir),
                                          *common_flags) for host in hosts])
        threading.Thread(target=apply_requested_cuts, args=[hosts], daemon=True).start()
        hosts[0].start_step("wait").wait()
        print("Idle after the load", flush=True)
        time.sleep(options.idle_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="a new directory for data, logs and the report")
    parser.add_argument("--hosts", type=int, default=4, help="edge hosts")
    parser.add_argument("--origin-hosts", type=int, default=1, help="origin hosts; the first is the collector")
    parser.add_argument("--plan", type=Path, help="a plan, to each step of which --bench-flags are added")
    parser.add_argument("--max-packets", type=int, default=0, help="packets a second of each edge host; 0: no limit")
    parser.add_argument("--origin-cpus", help="a CPU list for the origin hosts")
    parser.add_argument("--edge-cpus", help="a CPU list for the edge hosts")
    parser.add_argument("--idle-seconds", type=int, default=20, help="the length of each idle period")
    parser.add_argument("--up-flags", default="--shards 8 --edges-per-host 24", help="flags of 'candor fleet up'")
    parser.add_argument("--bench-flags", default="", help="arguments of 'candor bench'; without them, no load runs")
    parser.add_argument("--preload-keys", type=int, default=0, help="keys to store before the edges start")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.is_isolated:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv, "--is-isolated"])
    run_rehearsal(options)


if __name__ == "__main__":
    main()
