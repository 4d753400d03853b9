"""N1217: concurrent requests to the API do not multiply the listings of all volumes."""

from support.known_bugs import check_promise, mark_known_bug
from support.units import MIB

REQUEST_COUNT = 16


def count_volume_listings(etcd_gate):
    return sum(b"/volumes/" in segment for segment in etcd_gate.grpc_segments)


def test_requests_with_unknown_ids_share_a_listing(api, etcd_gate, thread_pool):
    api.create_volume(api.administrator, "data")
    api.start(etcd_gate.config_path)
    etcd_gate.response_delay_seconds = 0.3
    statuses = thread_pool.map(
        lambda index: api.send_request(api.administrator, "GET", f"/volumes/{index + 1:016x}")[0],
        range(REQUEST_COUNT))
    assert set(statuses) == {404}
    assert 0 < count_volume_listings(etcd_gate) < REQUEST_COUNT


def test_concurrent_growth_repeats_few_checks_of_the_quota(api, etcd_gate, thread_pool):
    api.start(etcd_gate.config_path)
    token = api.create_tenant("acme", (2 * REQUEST_COUNT - 1) * MIB)
    paths = [api.create_volume(token, f"data{index}") for index in range(REQUEST_COUNT)]
    etcd_gate.grpc_segments.clear()
    etcd_gate.response_delay_seconds = 0.02
    statuses = list(thread_pool.map(
        lambda path: api.send_request(token, "PUT", f"{path}/size", {"size_bytes": 2 * MIB})[0],
        paths))
    assert statuses.count(200) == REQUEST_COUNT - 1
    assert REQUEST_COUNT <= count_volume_listings(etcd_gate) <= 3 * REQUEST_COUNT


@mark_known_bug("N1217", is_deterministic=True)
def test_quota_check_does_not_list_all_volumes(api, etcd_gate):
    api.start(etcd_gate.config_path)
    token = api.create_tenant("acme", 2 * MIB)
    path = api.create_volume(token, "data")
    etcd_gate.grpc_segments.clear()
    assert api.send_request(token, "PUT", f"{path}/size", {"size_bytes": 2 * MIB})[0] == 200
    listing_count = count_volume_listings(etcd_gate)
    check_promise(listing_count == 0, f"one resize had listing_count={listing_count}")
