"""Snapshots, rollback, clones and flatten under load and faults."""

import time
from concurrent.futures import ThreadPoolExecutor

from fault.test_random_faults import FaultMix
from support.command_line import CommandError

SNAPSHOT_COUNT_MAX = 3


def run_during_fault(mix, action):
    """Runs `action` during a fault that ends no attachment. Returns None if a command failed."""
    fault = mix.random.choice([mix.crash_process, mix.pause_process, mix.partition_processes])
    with ThreadPoolExecutor(1) as executor:
        fault_result = executor.submit(fault)
        time.sleep(0.2)
        try:
            return action()
        except CommandError:
            return None
        finally:
            fault_result.result()


def test_snapshots_are_saved_prefixes_under_faults(
    cluster, create_volume, random_source, pytestconfig
):
    volume = create_volume(cluster, size="32M")
    mix = FaultMix(cluster, volume, random_source)
    snapshots = [volume.create_snapshot(mix.recorder)]
    deadline = time.monotonic() + pytestconfig.getoption("--fault-duration") / 2
    while time.monotonic() < deadline:
        snapshot = run_during_fault(mix, lambda: volume.create_snapshot(mix.recorder))
        snapshots += [snapshot] if snapshot else []
        if len(snapshots) > SNAPSHOT_COUNT_MAX:
            volume.delete_snapshot(snapshots.pop(random_source.randrange(len(snapshots))))
        random_source.choice([mix.crash_agent, mix.delay_disks, mix.cut_all_power])()
        mix.recorder.wait_for_writes()
        volume.verify_snapshot(random_source.choice(snapshots))
    cluster.inject_fault("heal")

    # The last command before the power loss has reported its writes as saved.
    snapshots.append(volume.create_snapshot(mix.recorder))
    mix.cut_all_power()
    mix.recorder.stop()
    volume.roll_back(snapshots[0])
    cluster.cut_all_power()
    cluster.start()
    volume.start_load().wait_for_saved_writes()
    for snapshot in snapshots:
        volume.verify_snapshot(snapshot)
    assert volume.check_history_after_power_loss().snapshot_count >= len(snapshots)


def test_clone_survives_repair_of_its_deleted_parent_and_interrupted_flatten(
    cluster, create_volume, random_source
):
    parent = create_volume(cluster, name="parent", size="32M")
    recorder = parent.start_load()
    recorder.wait_for_writes(1000)
    origin = parent.create_snapshot(recorder)
    # The idle clone keeps all inherited data, and the busy one overwrites it.
    idle_clone, busy_clone = (
        create_volume(cluster, name=name, origin=(parent, origin)) for name in ("idle", "busy")
    )
    recorder.wait_for_writes(1000)
    parent.delete_snapshot(origin)
    parent.check_history()
    cluster.detach_volume("parent")
    cluster.run_command("volume", "delete", "parent", "--yes")

    mix = FaultMix(cluster, busy_clone, random_source)
    snapshot = busy_clone.create_snapshot(mix.recorder)
    mix.replace_disk()
    idle_clone.open_session("agent1").stop()
    commands = [cluster.start_command("volume", "flatten", name) for name in ("idle", "busy")]
    mix.cut_all_power()
    for command in commands:
        command.wait_for_output()
    for name in ("idle", "busy"):
        assert not cluster.run_command("volume", "flatten", name)["holds_parent"]
    busy_clone.verify_snapshot(snapshot)
    busy_clone.check_history_after_power_loss()
    idle_clone.start_load("agent1")
    idle_clone.check_history("agent1")
