#!/usr/bin/env python3
"""Times every read interface of one query thread beside valkey-server, on the same core and with the same answers.

Needs Linux, 4 cores, valkey-server on the PATH, and a build: mvn -Pfast -DskipTests package
"""
import argparse
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
MICROBENCH = REPOSITORY / "keyflow-microbench/target"
SCANS_PER_PARCEL = 32
CHECKED_PARCEL_COUNT = 200
LOAD_TIMEOUT_SECONDS = 300
MIN_CORE_COUNT = 4


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keyflow", default=REPOSITORY / "bin/keyflow", help="the keyflow command to time")
    parser.add_argument("--parcels", type=int, nargs="+", default=[30_000, 300_000], help="one table per count")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each row")
    parser.add_argument("--rows", default="", help="a regular expression that selects rows, such as 'location.*RESP'")
    parser.add_argument("--start-option", action="append", default=[], help="passed to `keyflow local start`")
    arguments = parser.parse_args()
    if not shutil.which("valkey-server"):
        parser.error("valkey-server is not on the PATH")
    if not (MICROBENCH / "dependency").is_dir():
        parser.error("keyflow-microbench is not built; run mvn -Pfast -DskipTests package")
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        parser.error(f"the servers and the load threads need {MIN_CORE_COUNT} cores")
    return arguments


def format_key(parcel_index):
    return f"1Z999A{100_000_000_000 + parcel_index}"


def produce_scans(keyflow, directory, parcel_indexes):
    with subprocess.Popen([keyflow, "produce", "--dir", directory], stdin=subprocess.PIPE,
                          stdout=subprocess.DEVNULL, text=True) as producer:
        for index in parcel_indexes:
            key = format_key(index)
            producer.stdin.write("".join(
                f'{{"parcel_id":"{key}","scan_id":{81_985_500_000_000 + number},'
                f'"event_time":{1_799_370_000_000 + number},"facility":"YYC-SORT-{number % 7}","status":"ARRIVED",'
                f'"lat":51.{1000 + number % 8999},"lon":-114.{1000 + number % 8971}}}\n'
                for number in range(index * SCANS_PER_PARCEL, (index + 1) * SCANS_PER_PARCEL)))
    if producer.returncode != 0:
        raise RuntimeError(f"keyflow produce exited with code {producer.returncode}")


def read_scan_count(worker, parcel_index):
    url = f"http://{worker['http_address']}/v1/state/location/{format_key(parcel_index)}"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return json.load(response)["value"]["scan_count"]
    except urllib.error.HTTPError:
        return 0


def wait_until_applied(worker, parcel_indexes):
    deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
    for index in parcel_indexes[-CHECKED_PARCEL_COUNT:]:
        while read_scan_count(worker, index) < SCANS_PER_PARCEL:
            if time.monotonic() > deadline:
                raise TimeoutError(f"The scans of {format_key(index)} were not applied in {LOAD_TIMEOUT_SECONDS} s")
            time.sleep(0.2)


def start_worker(arguments, directory, cleanup):
    cleanup.callback(subprocess.run, [arguments.keyflow, "local", "stop", "--dir", directory],
                     stdout=subprocess.DEVNULL)
    subprocess.run([arguments.keyflow, "local", "start", "--dir", directory, "--workers=1", "--coordinators=1",
                    "--set=query.thread-count=1", *arguments.start_option], check=True, stdout=subprocess.DEVNULL)
    nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
    return next(node for node in nodes if node["role"] == "worker")


def find_query_thread(worker):
    return next(int(task.name) for task in Path(f"/proc/{worker['pid']}/task").iterdir()
                if (task / "comm").read_text().startswith("query-"))


def start_valkey(directory, cleanup):
    """Returns the server's port and process ID."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    server = cleanup.enter_context(subprocess.Popen(
        ["valkey-server", "--bind", "127.0.0.1", "--port", str(port), "--save", "", "--dir", directory],
        stdout=subprocess.DEVNULL))
    cleanup.callback(server.terminate)
    return port, server.pid


def main():
    arguments = parse_arguments()
    java = subprocess.check_output([REPOSITORY / "keyflow-dist/src/bin/find-java"], text=True).strip()
    server_core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        worker = start_worker(arguments, directory, cleanup)
        query_thread_id = find_query_thread(worker)
        valkey_port, valkey_pid = start_valkey(directory, cleanup)
        loaded_count = 0
        for parcel_count in sorted(arguments.parcels):
            new_indexes = range(loaded_count, parcel_count)
            produce_scans(arguments.keyflow, directory, new_indexes)
            wait_until_applied(worker, new_indexes)
            loaded_count = parcel_count
            for thread_id in (query_thread_id, valkey_pid):
                os.sched_setaffinity(thread_id, [server_core])
            options = [worker["resp_address"].split(":")[1], query_thread_id, valkey_port, valkey_pid, parcel_count,
                       arguments.runs, arguments.rows]
            subprocess.run([java, "-XX:+UseZGC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch",
                            "--sun-misc-unsafe-memory-access=allow",
                            "-cp", f"{MICROBENCH}/classes:{MICROBENCH}/dependency/*",
                            "io.keyflow.microbench.query.QueryBenchmark", *map(str, options)], check=True)
            print(flush=True)


if __name__ == "__main__":
    main()
