"""Reads and replaces the keys of a development cluster's etcd, through its JSON gateway."""

import base64
import json
import urllib.request
from typing import Any

from support.dev_cluster import DevCluster

_PREFIX = "/firn/"
_PREFIX_END = "/firn0"


def _call_etcd(cluster: DevCluster, method: str, **fields: str | int) -> dict[str, Any]:
    body = {name: base64.b64encode(value.encode()).decode() if isinstance(value, str) else value
            for name, value in fields.items()}
    url = f"{cluster.read_config()['etcd']['endpoints'][0]}/v3/kv/{method}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, json.dumps(body).encode()) as response:
        return json.load(response)


def read_keys(cluster: DevCluster, revision: int = 0) -> tuple[dict[str, str], int]:
    """Returns the values by key, as of `revision` unless it is 0, and the current revision."""
    reply = _call_etcd(cluster, "range", key=_PREFIX, range_end=_PREFIX_END, revision=revision)
    values = {
        base64.b64decode(entry["key"]).decode(): base64.b64decode(entry.get("value", "")).decode()
        for entry in reply.get("kvs", [])
    }
    return values, int(reply["header"]["revision"])


def replace_keys(cluster: DevCluster, values: dict[str, str], revision_min: int = 0) -> None:
    """The labels on the disks name revisions, so the store must not be behind `revision_min`."""
    for _ in range(revision_min - read_keys(cluster)[1]):
        _call_etcd(cluster, "put", key=_PREFIX, value="")
    _call_etcd(cluster, "deleterange", key=_PREFIX, range_end=_PREFIX_END)
    for key, value in values.items():
        _call_etcd(cluster, "put", key=key, value=value)
