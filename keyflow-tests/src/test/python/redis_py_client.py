"""Executes one command per line of standard input, as StockClient describes, and prints its result or its error.

Usage: redis_py_client.py HOST PORT. For a secured cluster, set CA_FILE and TOKEN.
"""
import os
import sys
import time

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

RENEWAL_INTERVAL_SECONDS = 2

security = {"ssl": True, "ssl_ca_certs": os.environ["CA_FILE"], "password": os.environ["TOKEN"]} if "CA_FILE" in os.environ else {}
cluster = RedisCluster(sys.argv[1], int(sys.argv[2]), socket_timeout=1, socket_connect_timeout=1,
                       dynamic_startup_nodes=False, decode_responses=True, **security)
subscriptions_by_key = {}
pushes_by_key = {}
refresh_time = time.monotonic()


def get_latest_push(key):
    """Subscribes again whenever the table names another owner."""
    global refresh_time
    if time.monotonic() - refresh_time > RENEWAL_INTERVAL_SECONDS:
        cluster.nodes_manager.initialize()
        refresh_time = time.monotonic()
    owner = cluster.get_node_from_key(key).name
    if subscriptions_by_key.get(key, [None])[0] != owner:
        subscription = cluster.pubsub()
        subscription.ssubscribe(key)
        subscriptions_by_key[key] = (owner, subscription)
    while message := subscriptions_by_key[key][1].get_sharded_message():
        if message["type"] == "smessage":
            pushes_by_key[key] = message["data"]
        elif message["type"] == "sunsubscribe":
            raise RedisError("The key has moved")
    return pushes_by_key.get(key, "No push yet")


COMMANDS = {
    "GET": cluster.get,
    "MGET": lambda key: cluster.mget_nonatomic("absent", key)[1],
    "EXISTS": cluster.exists,
    "SSUBSCRIBE": get_latest_push,
}

for line in sys.stdin:
    command, key = line.split()
    try:
        print(COMMANDS[command](key), flush=True)
    except (RedisError, RedisClusterException) as error:
        subscriptions_by_key.pop(key, None)
        print(repr(error), flush=True)
