#!/usr/bin/env python3
"""Times a page of an index through each interface, beside a sorted set of valkey-server, while both are being written.

Every reply is checked. Needs Linux, valkey-server on the PATH, and a build: mvn -Pfast -DskipTests package
"""
import argparse
import json
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from time_queries import REPOSITORY, find_query_thread, start_valkey, start_worker


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keyflow", default=REPOSITORY / "bin/keyflow", help="the keyflow command to time")
    parser.add_argument("--parcels", type=int, default=1_000_000, help="the parcels at the large facility")
    parser.add_argument("--scans-per-second", type=int, default=50_000, help="scans that move parcels within that facility")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each row")
    parser.add_argument("--start-option", action="append", default=[], help="a further option of `keyflow local start`")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    arguments.start_option.append("--job-class=io.keyflow.examples.ParcelFacilityJob")
    java = subprocess.check_output([REPOSITORY / "keyflow-dist/src/bin/find-java"], text=True).strip()
    home = next(REPOSITORY.glob("keyflow-dist/target/keyflow-*/keyflow-*"))
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        worker = start_worker(arguments, directory, cleanup)
        valkey_port, valkey_pid = start_valkey(directory, cleanup)
        options = [json.loads(Path(directory, "cluster.json").read_text())["kafka_bootstrap"], worker["resp_address"].split(":")[1],
                   find_query_thread(worker), valkey_port, valkey_pid, arguments.parcels, arguments.scans_per_second, arguments.runs]
        subprocess.run([java, "-XX:+UseZGC", "-Xmx1g", "--sun-misc-unsafe-memory-access=allow", "--enable-native-access=ALL-UNNAMED",
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{home}/lib/*:{home}/tools/*",
                        Path(__file__).with_name("IndexBenchmark.java"), *map(str, options)], check=True)


if __name__ == "__main__":
    main()
