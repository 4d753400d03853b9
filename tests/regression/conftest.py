"""Fixtures that several regression tests share."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api_server import ApiServer
from support.etcd_gate import EtcdGate


@pytest.fixture
def small_cluster(start_cluster, tmp_path):
    return start_cluster(server_count=3, disks_per_server=1, disk_size="8G",
                         settings={"api.token_directory": str(tmp_path / "tokens")})


@pytest.fixture
def api(small_cluster):
    server = ApiServer(small_cluster)
    try:
        server.start()
        yield server
    finally:
        server.stop()


@pytest.fixture
def etcd_gate(small_cluster):
    gate = EtcdGate(small_cluster)
    yield gate
    gate.close()


@pytest.fixture
def thread_pool():
    pool = ThreadPoolExecutor(256)
    yield pool
    pool.shutdown(wait=False)
