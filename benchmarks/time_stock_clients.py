#!/usr/bin/env python3
"""Times the snippets of docs/stock-clients.md through handoffs, a machine's loss and a zone's loss.

It runs StockClientFaultsIT on a larger cluster, and needs Linux and the programs that .ci/run installs, with its PYTHON variable.
"""
import argparse
import collections
import pathlib
import re
import statistics
import subprocess
import sys

FAULTS = ["machine", "zone", "handoff"]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--machines", type=int, default=6)
parser.add_argument("--workers", type=int, default=2, help="workers per machine")
parser.add_argument("--keys", type=int, default=100, help="keys that each client reads per second")
parser.add_argument("--rounds", type=int, default=3, help="repetitions of each fault")
properties = [f"-Dkeyflow.stock.{name}={value}" for name, value in vars(parser.parse_args()).items()]

repository = pathlib.Path(__file__).resolve().parent.parent
subprocess.run(["mvn", "-B", "-q", "verify", "-Pfast", "-Dtest.excludedTags=none", "-pl", "keyflow-tests", "-am", "-Dtest=none", "-Dit.test=StockClientFaultsIT",
                "-Dmaven.test.redirectTestOutputToFile=true", *properties], cwd=repository, stdout=sys.stderr, check=True)
output = (repository / "keyflow-tests/target/failsafe-reports/io.keyflow.tests.query.StockClientFaultsIT-output.txt").read_text()

waits_by_client = collections.defaultdict(lambda: collections.defaultdict(list))
handoff_error_counts = collections.Counter()
for fault, client, wait_millis, error_count in re.findall(r"fault=(\w+) client=(\S+) longest_wait_ms=(\d+) error_count=(\d+)", output):
    waits_by_client[client][fault].append(int(wait_millis) / 1000)
    if fault == "handoff":
        handoff_error_counts[client] += int(error_count)

print("Median and maximum of the rounds' longest waits, in seconds\n")
print("| Client | Machine lost | Zone lost | Drain and join | Errors in those handoffs |\n|---|---|---|---|---|")
for client, waits_by_fault in waits_by_client.items():
    cells = [f"{statistics.median(waits_by_fault[fault]):.2f}, {max(waits_by_fault[fault]):.2f}" for fault in FAULTS]
    print(f"| {client} | {' | '.join(cells)} | {handoff_error_counts[client]} |")
