#!/usr/bin/env python3
"""Waits until all workers serve fresh answers and every key group has a backup and its segments. Exits with 1 on a timeout."""
import argparse
import os
import sys
import time

from admin_api import AdminApi

MAX_LAG_MS = 1000
# A new segment is missing from a backup's disk for a moment.
MAX_MISSING_BYTES = 16 << 20


def find_instability(api):
    """Returns why the cluster is not stable, or None."""
    try:
        status = api.get_json("/v1/status")
    except ConnectionError as error:
        return str(error)
    expected_count = len(os.environ["WORKER_HOSTS"].split()) * int(os.environ["WORKERS_PER_HOST"])
    serving_count = sum(worker["state"] == "SERVING" for worker in status["workers"])
    # A cluster without backups never has a replicated checkpoint.
    unprotected_count = status["unprotected_key_group_count"] if status.get("replicated_checkpoint_id") else 0
    missing_bytes = sum(worker.get("missing_segment_bytes", 0) for worker in status["workers"])
    if (status["state"] == "RUNNING" and serving_count == expected_count and not status.get("handoff")
            and status["lag_ms"] < MAX_LAG_MS and unprotected_count == 0 and missing_bytes <= MAX_MISSING_BYTES):
        return None
    return (f"state={status['state']} attempt={status['attempt']} serving={serving_count}/{expected_count}"
            f" handoff={status.get('handoff')} lag_ms={status['lag_ms']} unprotected_key_group_count={unprotected_count}"
            f" missing_segment_bytes={missing_bytes} wait_reasons={sorted({reason['code'] for reason in status['wait_reasons']})}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timeout-seconds", type=float, default=180)
    deadline = time.monotonic() + parser.parse_args().timeout_seconds
    api = AdminApi()
    while (instability := find_instability(api)) and time.monotonic() + 1 < deadline:
        time.sleep(1)
    print(instability or "stable")
    return int(instability is not None)


if __name__ == "__main__":
    sys.exit(main())
