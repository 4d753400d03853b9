"""A seeded mix of faults under load. --fault-seed and --fault-duration turn it into a soak test."""

import time

import pytest

from support.dev_cluster import FREQUENT_MAINTENANCE


class FaultMix:
    """Each method injects one fault and ends it. At most one replica is damaged at a time."""

    def __init__(self, cluster, volume, random_source):
        self.cluster, self.volume, self.random = cluster, volume, random_source
        self.agent = "agent0"
        self.recorder = volume.start_load(self.agent)

    def sleep_randomly(self, seconds_max=2.5):
        time.sleep(self.random.uniform(0, seconds_max))

    def choose_process(self):
        return self.random.choice(self.cluster.server_names * 3 + ["etcd0", "controller0"])

    def restart_load(self, force=False):
        self.recorder = self.volume.start_load(self.agent, force)

    def crash_process(self):
        process = self.choose_process()
        self.cluster.inject_fault(self.random.choice(["kill", "power-loss"]), process)
        self.sleep_randomly()
        self.cluster.inject_fault("restart", process)

    def pause_process(self):
        process = self.random.choice([self.choose_process(), self.agent])
        self.cluster.inject_fault("pause", process)
        self.sleep_randomly(4)
        self.cluster.inject_fault("resume", process)

    def partition_processes(self):
        names = self.random.sample(self.cluster.server_names + [self.agent, "controller0"], 2)
        self.cluster.inject_faults("partition", names[:self.random.randint(1, 2)])
        self.sleep_randomly(4)
        self.cluster.inject_fault("heal")

    def delay_disks(self):
        """Stays in effect during the following faults."""
        stalled_disk, slow_disk = self.random.sample(self.cluster.disk_names, 2)
        self.cluster.inject_fault("stall", stalled_disk, "--seconds", self.random.randint(1, 4))
        self.cluster.inject_fault("slow", slow_disk, "--delay-ms", self.random.randint(1, 100))

    def add_jitter(self):
        """Stays in effect during the following faults."""
        self.cluster.inject_fault("jitter", "all", "--max-ms", self.random.randint(1, 20))

    def crash_agent(self):
        self.cluster.inject_fault(self.random.choice(["kill", "power-loss"]), self.agent)
        self.recorder.stop()
        self.cluster.inject_fault("restart", self.agent)
        self.restart_load()

    def replace_paused_agent(self):
        stale_agent, stale_recorder = self.agent, self.recorder
        self.agent = "agent1" if stale_agent == "agent0" else "agent0"
        self.cluster.inject_fault("pause", stale_agent)
        self.restart_load(force=True)
        self.cluster.inject_fault("resume", stale_agent)
        self.sleep_randomly()
        stale_recorder.stop()

    def cut_all_power(self):
        self.cluster.cut_all_power()
        self.recorder.stop()
        self.cluster.start()
        self.restart_load()

    def replace_disk(self):
        self.cluster.inject_fault("heal")
        self.cluster.wait_for_redundancy()
        disk_name = self.random.choice(self.cluster.disk_names)
        server = disk_name.split("/")[0]
        self.cluster.inject_fault("power-loss", server)
        self.cluster.inject_fault("wipe", disk_name)
        self.cluster.inject_fault("restart", server)
        if self.random.random() < 0.5:
            self.crash_agent()
        self.cluster.replace_disk(disk_name)

    def inject_random_fault(self):
        fault = self.random.choice([
            self.crash_process, self.crash_process, self.pause_process, self.partition_processes,
            self.delay_disks, self.add_jitter, self.crash_agent, self.crash_agent,
            self.replace_paused_agent, self.cut_all_power, self.replace_disk,
        ])
        print(f"{time.strftime('%T')} {fault.__name__}")
        fault()
        self.recorder.wait_for_writes(self.random.randint(1, 500))


@pytest.mark.parametrize("server_count", [3, 5])
def test_random_fault_mix(
    start_cluster, create_volume, flush_mode, random_source, pytestconfig, server_count
):
    # Each replication mode meets both flush modes and both cluster sizes.
    replication = "fan-out" if (server_count == 3) == (flush_mode == "fast") else "relay"
    settings = {**FREQUENT_MAINTENANCE, "agent.replication": replication}
    cluster = start_cluster(server_count=server_count, settings=settings)
    volume = create_volume(cluster, flush_mode=flush_mode)
    mix = FaultMix(cluster, volume, random_source)
    deadline = time.monotonic() + pytestconfig.getoption("--fault-duration")
    while time.monotonic() < deadline:
        mix.inject_random_fault()
    cluster.inject_fault("heal")
    cluster.wait_for_redundancy()
    mix.recorder.wait_for_saved_writes()
    volume.check_history_after_power_loss(mix.agent)
