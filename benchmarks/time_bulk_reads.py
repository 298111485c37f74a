#!/usr/bin/env python3
"""Times MGET, EXISTS, subscriptions and pages beside valkey-server, by the CPU time of the threads that serve them.

Every reply is checked. Needs Linux, valkey-server on the PATH, and a build: mvn -Pfast -DskipTests package
"""
import argparse
import json
import random
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from time_queries import LOAD_TIMEOUT_SECONDS, REPOSITORY, start_valkey, start_worker

KEYS_PER_COMMAND = 100
PAGE_SIZE = 500
WARM_UP_ITEM_COUNT = 200_000
# A worker reads a new subscription's key a second time within this delay.
SECOND_READ_DELAY_SECONDS = 0.3


class Server:
    """A RESP2 connection, and the threads that serve it."""

    def __init__(self, port, pid, thread_prefixes):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.input = self.socket.makefile("rb")
        self.port, self.pid, self.thread_prefixes = port, pid, thread_prefixes

    def open_connection(self):
        return Server(self.port, self.pid, self.thread_prefixes)

    def send_commands(self, commands):
        self.socket.sendall("".join(f"*{len(command)}\r\n" + "".join(f"${len(str(word))}\r\n{word}\r\n" for word in command)
                                    for command in commands).encode())

    def read_reply(self):
        line = self.input.readline().decode()
        if line[0] == "*":
            return [self.read_reply() for _ in range(int(line[1:]))]
        return self.input.read(int(line[1:]) + 2)[:-2].decode() if line[0] == "$" else line.rstrip()

    def execute_commands(self, commands):
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def execute_command(self, *command):
        return self.execute_commands([command])[0]

    def read_cpu_nanos(self):
        return {task.name: int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{self.pid}/task").iterdir()
                if (task / "comm").read_text().startswith(self.thread_prefixes)}

    def measure_cpu_micros(self, action):
        start_nanos = self.read_cpu_nanos()
        action(self)
        return sum(nanos - start_nanos.get(task, 0) for task, nanos in self.read_cpu_nanos().items()) / 1000


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keyflow", default=REPOSITORY / "bin/keyflow", help="the keyflow command to time")
    parser.add_argument("--sizes", type=int, nargs="+", default=[30_000, 300_000], help="keys, and items of one key")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each row")
    return parser.parse_args()


def split_into_batches(items):
    return [items[start:start + KEYS_PER_COMMAND] for start in range(0, len(items), KEYS_PER_COMMAND)]


def wait_until(predicate):
    deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"The input was not applied in {LOAD_TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def list_key_rows(size, worker, valkey, produce_records):
    """Loads `size` parcels. Returns the name of each row, with its actions on the worker and on Valkey."""
    keys = [f"{{{size}-{index // KEYS_PER_COMMAND}}}1Z999A{index:012}" for index in range(size)]
    batches = split_into_batches(keys)
    scans = [{"parcel_id": key, "scan_id": 1, "event_time": 1_799_370_000_000, "facility": "YYC-SORT-1", "status": "ARRIVED",
              "lat": 51.1234, "lon": -114.1234} for key in random.sample(keys, size)]
    produce_records(scans)
    envelopes = {}
    for batch in batches:
        wait_until(lambda: worker.execute_command("EXISTS", *batch) == f":{len(batch)}")
        envelopes.update(zip(batch, worker.execute_command("MGET", *batch)))
    shuffled_batches = split_into_batches([scan["parcel_id"] for scan in scans])
    for batch in shuffled_batches:
        valkey.execute_commands([("SET", key, envelopes[key]) for key in batch])
    subscribers = {server: server.open_connection() for server in (worker, valkey)}

    def check_envelopes(batch, replies):
        assert len(replies) == len(batch) and all(f'"parcel_id":"{key}"' in reply for key, reply in zip(batch, replies))

    def read_values(server):
        for batch in batches:
            check_envelopes(batch, server.execute_command("MGET", *batch))

    def count_keys(server):
        for batch in batches:
            assert server.execute_command("EXISTS", *batch) == f":{len(batch)}"

    def subscribe_to_keys(server):
        for batch in batches:
            subscribers[server].send_commands([("SSUBSCRIBE", *batch)])
            assert [subscribers[server].read_reply()[1] for _ in batch] == batch
            check_envelopes(batch, [subscribers[server].read_reply()[2] for _ in batch] if server is worker
                            else server.execute_command("MGET", *batch))
        time.sleep(SECOND_READ_DELAY_SECONDS)

    def receive_pushes(server, expected_keys):
        pushes = dict(subscribers[server].read_reply()[1:] for _ in expected_keys)
        check_envelopes(expected_keys, [pushes[key] for key in expected_keys])

    def push_scans(server):
        produce_records(scans)
        receive_pushes(server, keys)

    def publish_envelopes(server):
        for batch in shuffled_batches:
            server.execute_commands([("SPUBLISH", key, envelopes[key]) for key in batch])
            receive_pushes(server, batch)

    def unsubscribe_from_keys(server):
        for batch in batches:
            subscribers[server].send_commands([("SUNSUBSCRIBE", *batch)])
            assert [subscribers[server].read_reply()[:2] for _ in batch] == [["sunsubscribe", key] for key in batch]

    return [(f"MGET of {KEYS_PER_COMMAND}", read_values, read_values), (f"EXISTS of {KEYS_PER_COMMAND}", count_keys, count_keys),
            ("SSUBSCRIBE and first value", subscribe_to_keys, subscribe_to_keys), ("Push", push_scans, publish_envelopes),
            ("SUNSUBSCRIBE", unsubscribe_from_keys, unsubscribe_from_keys)]


def list_page_rows(size, worker, valkey, produce_records):
    """Like `list_key_rows`, for one truck with `size` parcels."""
    truck = f"T{size}"
    parcels = {f"{truck}-1Z999A{index:012}" for index in range(size)}
    produce_records({"parcel_id": parcel, "truck_id": truck, "event_time": 1_799_370_000_000} for parcel in parcels)
    wait_until(lambda: f'"size":{size},' in worker.execute_command("HGET", truck, "log?limit=1"))

    def read_pages(server):
        items, cursor = [], None
        while cursor or not items:
            page = json.loads(server.execute_command("HGET", truck, f"log@{cursor}" if cursor else "log"))["value"]
            items += page["items"]
            cursor = page["next_cursor"]
        assert len(items) == size and {item["parcel_id"] for item in items} == parcels
        return items

    def read_ranges(server):
        assert {json.loads(item)["parcel_id"] for start in range(0, size, PAGE_SIZE)
                for item in server.execute_command("LRANGE", truck, start, start + PAGE_SIZE - 1)} == parcels

    for batch in split_into_batches(read_pages(worker)):
        valkey.execute_commands([("RPUSH", truck, json.dumps(loading, separators=(",", ":"))) for loading in batch])
    return [("Pages of a list", read_pages, read_ranges)]


def format_median_and_range(values):
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def print_rows(arguments, job_name, list_rows):
    arguments.start_option = [f"--job-class=io.keyflow.examples.{job_name}"]
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        valkey_port, valkey_pid = start_valkey(directory, cleanup)
        node = start_worker(arguments, directory, cleanup)
        servers = (Server(int(node["resp_address"].split(":")[1]), node["pid"], ("query-", "slow-view")),
                   Server(valkey_port, valkey_pid, "valkey-server"))

        def produce_records(records):
            subprocess.run([arguments.keyflow, "produce", "--dir", directory], input="\n".join(map(json.dumps, records)),
                           text=True, stdout=subprocess.DEVNULL, check=True)

        for size in arguments.sizes:
            rows = list_rows(size, *servers, produce_records)
            runs = [[[server.measure_cpu_micros(action) / size for server, action in zip(servers, actions)] for _, *actions in rows]
                    for _ in range(WARM_UP_ITEM_COUNT // size + arguments.runs)][-arguments.runs:]
            for (name, *_), row_runs in zip(rows, zip(*runs)):
                print(f"| {name} | {size:,} | {' | '.join(map(format_median_and_range, zip(*row_runs)))} |", flush=True)


def main():
    arguments = parse_arguments()
    print("| Read | Size | Keyflow, us per key or item | Valkey |\n|---|---|---|---|")
    print_rows(arguments, "ParcelTrackingJob", list_key_rows)
    print_rows(arguments, "TruckIndexJob", list_page_rows)


if __name__ == "__main__":
    main()
