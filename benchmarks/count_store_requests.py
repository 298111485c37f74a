#!/usr/bin/env python3
"""Runs `keyflow bench` on a local MinIO server, and prints the store's traffic in the steady state.

Takes the options of `keyflow bench`. Needs `minio` and `curl` on the PATH.
"""

import collections
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

KEYFLOW = Path(__file__).resolve().parents[1] / "bin" / "keyflow"
USER = "benchmark"
PASSWORD = "benchmark"
COUNTER_PATTERN = re.compile(
    r'^minio_api_requests_(?:total\{name="(\w+)".*|traffic_(\w+)\{.*)\} (\S+)$', re.MULTILINE
)
FIGURE_NAMES = ("valid", "output_p50_ms", "output_p99_ms", "worker_cpu_cores", "coordinator_cpu_cores")


def start_minio(directory: Path) -> tuple[subprocess.Popen, str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    environment = dict(
        os.environ,
        HOME=str(directory),
        MINIO_ROOT_USER=USER,
        MINIO_ROOT_PASSWORD=PASSWORD,
        MINIO_PROMETHEUS_AUTH_TYPE="public",
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
    )
    command = ["minio", "server", "--quiet", "--address", address, str(directory / "data")]
    return subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL), f"http://{address}"


def create_bucket(endpoint: str) -> None:
    subprocess.run(
        ["curl", "-sf", "--noproxy", "*", "--retry", "30", "--retry-delay", "1", "--retry-all-errors"]
        + ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{USER}:{PASSWORD}"]
        + ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", "PUT", f"{endpoint}/store"],
        check=True,
    )


def read_counters(endpoint: str) -> collections.Counter:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{endpoint}/minio/metrics/v3/api/requests") as response:
        text = response.read().decode()
    return collections.Counter(
        {request or traffic: float(value) for request, traffic, value in COUNTER_PATTERN.findall(text)}
    )


def run_benchmark(options: list[str], endpoint: str, result_path: Path) -> dict:
    """Returns the store's counters by the time at which they were read."""
    settings = {
        "checkpoint.uri": "s3://store/job",
        "s3.endpoint": endpoint,
        "s3.region": "us-east-1",
        "s3.access-key-id": USER,
        "s3.secret-access-key": PASSWORD,
    }
    command = [KEYFLOW, "bench", "--json", str(result_path), *options]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    counters_by_time = {}
    with subprocess.Popen(command, stdout=sys.stderr) as benchmark:
        while benchmark.poll() is None:
            counters_by_time[time.time()] = read_counters(endpoint)
            time.sleep(0.5)
    return counters_by_time


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        result_path = Path(directory) / "result.json"
        minio, endpoint = start_minio(Path(directory))
        try:
            create_bucket(endpoint)
            counters_by_time = run_benchmark(sys.argv[1:], endpoint, result_path)
        finally:
            minio.kill()
            minio.wait()
        result = json.loads(result_path.read_text())
    start_time = result["steady_start_ms"] / 1000
    times = [read for read in counters_by_time if 0 <= read - start_time <= result["steady_seconds"]]
    increases = counters_by_time[times[-1]] - counters_by_time[times[0]]
    rates = {name: round(count / (times[-1] - times[0]), 1) for name, count in increases.items()}
    print(json.dumps({name: result.get(name) for name in FIGURE_NAMES} | {"per_second": rates}))


if __name__ == "__main__":
    main()
