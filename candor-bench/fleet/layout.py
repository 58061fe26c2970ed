#!/usr/bin/env python3
"""Prints the hosts file of a fleet: a collector, origin hosts, and the edge hosts of each region.

The sites are those of round-trips.txt, in its order. Regions are spread over them as 'candor fleet up --regions' does.
"""

import argparse
from pathlib import Path

ROUND_TRIPS_FILE = Path(__file__).resolve().parent / "round-trips.txt"


def read_sites() -> list[str]:
    lines = [line.split() for line in ROUND_TRIPS_FILE.read_text().splitlines() if not line.startswith("#")]
    return list(dict.fromkeys(site for line in lines for site in line[:2]))


def spread_over_sites(count: int, sites: list[str]) -> list[str]:
    """Returns the site of each of count items, with the items of one site adjacent."""
    return [site for index, site in enumerate(sites) for _ in range(index, count, len(sites))]


def main() -> None:
    sites = read_sites()
    site_counts = range(1, len(sites) + 1)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--host-name", required=True, help="a format with {} for the host's index, such as 10.0.1.{}")
    parser.add_argument("--regions", type=int, default=30, help="regions of edges")
    parser.add_argument("--hosts-per-region", type=int, default=7, help="edge hosts in each region")
    parser.add_argument("--origin-hosts", type=int, default=45, help="origin hosts over all origin sites")
    parser.add_argument("--sites", type=int, choices=site_counts, default=len(sites), help="sites with edges")
    parser.add_argument("--origin-sites", type=int, choices=site_counts, default=3, help="sites with origins")
    options = parser.parse_args()
    if min(options.regions, options.hosts_per_region, options.origin_hosts) < 1:
        parser.error("--regions, --hosts-per-region and --origin-hosts must be at least 1")
    if options.host_name.count("{}") != 1:
        parser.error(f"--host-name must contain {{}} once, but is {options.host_name}")
    hosts = [(sites[0], "collector")]
    hosts += [(site, "origin") for site in spread_over_sites(options.origin_hosts, sites[:options.origin_sites])]
    hosts += [(site, "edge") for site in spread_over_sites(options.regions, sites[:options.sites])
              for _ in range(options.hosts_per_region)]
    for index, (site, role) in enumerate(hosts):
        print(options.host_name.replace("{}", str(index)), site, role)


if __name__ == "__main__":
    main()
