#!/usr/bin/env python3
"""Reads the status twice a second until it is terminated, and prints each change of the ownership or the protection."""
import time

from admin_api import AdminApi

FIELDS = ("state", "attempt", "ownership_epoch", "restored_checkpoint_kind", "unprotected_key_group_count")


def describe_status(api):
    try:
        status = api.get_json("/v1/status")
    except ConnectionError as error:
        return str(error)
    return " ".join([*(f"{field}={status.get(field)}" for field in FIELDS),
                     f"handoff={(status.get('handoff') or {}).get('phase')}",
                     f"wait_reasons={sorted({reason['code'] for reason in status['wait_reasons']})}"])


def main():
    api, previous = AdminApi(), None
    while True:
        if (description := describe_status(api)) != previous:
            print(round(1000 * time.time()), description, flush=True)
        previous = description
        time.sleep(0.5)


if __name__ == "__main__":
    main()
