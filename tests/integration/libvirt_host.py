"""A private libvirtd with the Firn hook. It runs as root, and its QEMU processes do not."""

import contextlib
import functools
import grp
import os
import shlex
import shutil
import socket
import subprocess
import tempfile
import uuid
from pathlib import Path
from typing import Iterator, Optional

from integration.guest import KERNEL_ARGUMENTS, MEMORY_KIB
from support.block_io import run_tool
from support.command_line import REPOSITORY_DIRECTORY, CommandLine, get_binary_path
from support.polling import TIMEOUT_SECONDS, wait_until

QEMU_USER, QEMU_GROUP = "nobody", "nogroup"
_HOOK_PATH = REPOSITORY_DIRECTORY / "packaging/libvirt/firn_libvirt.py"
_INTERCEPTION_DIRECTORY = Path(__file__).resolve().with_name("libvirt_interception")
# These lie below the ephemeral range and below the blocks of development clusters.
_FIRST_MIGRATION_PORTS = range(6144, 10240, 32)
_QEMU_CONFIG = f"""
user = "{QEMU_USER}"
group = "{QEMU_GROUP}"
security_driver = "none"
stdio_handler = "file"
cgroup_controllers = []
namespaces = []
remember_owner = 0
"""
_SHARED_MEMORY_XML = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"
# libvirt rounds the size of memory to MiB.
_EMULATOR_SCRIPT = f"""#!/bin/bash
set -- "${{@/#size=262144k/size={MEMORY_KIB}k}}"
set -- "${{@/#256/{MEMORY_KIB}k}}"
exec /usr/bin/qemu-system-x86_64 "${{@/'"size":268435456'/'"size":{MEMORY_KIB * 1024}'}}"
"""
# libvirt has fixed paths, so the mount namespace replaces them. The PID namespace ends all guests.
_START_SCRIPT = """
set -e
hostname "host$(stat -c %i .)"  # libvirt refuses to migrate to a host with its own name.
echo "127.0.0.1 localhost $(hostname)" > hosts
mount --bind hosts /etc/hosts
mount --bind etc /etc/libvirt
mount --bind run /run
for path in /var/lib /var/log /var/cache /sys/fs/cgroup; do
  mount -t tmpfs -o mode=755 none $path
done
# If only root can open /dev/kvm, libvirt probes QEMU again for each use of its capabilities.
if [ -e /dev/kvm ]; then
  install -m 0 /dev/null kvm
  mount --bind kvm /dev/kvm
fi
until "$0" resume-guests; do sleep 1; done &  # Restarts it, as systemd does.
PATH=$PWD/bin:$PATH /usr/sbin/libvirtd &
wait
"""


def admit_qemu_group(socket_directory: Path) -> None:
    """Gives a directory of a development cluster the mode that the package gives /run/firn."""
    os.chown(socket_directory, -1, grp.getgrnam(QEMU_GROUP).gr_gid)
    socket_directory.chmod(0o2710)
    for parent in socket_directory.parents[:-3]:
        parent.chmod(0o711)


@contextlib.contextmanager
def _reserve_migration_ports() -> Iterator[range]:
    """libvirt probes a port before QEMU binds it, so concurrent hosts must not share ports."""
    with socket.socket(socket.AF_UNIX) as lock_socket:
        for port in _FIRST_MIGRATION_PORTS:
            with contextlib.suppress(OSError):
                lock_socket.bind(f"\0firn-test-migration-ports-{port}")
                break
        else:
            raise RuntimeError(f"all blocks of ports in {_FIRST_MIGRATION_PORTS} are reserved")
        yield range(port, port + _FIRST_MIGRATION_PORTS.step)


@functools.cache
def get_libvirt_major_version() -> int:
    """scripts/with-backports.sh changes it from 9 to 11."""
    return int(run_tool("virsh", "--version").split(".")[0])


class LibvirtHost:
    def __init__(self, directory: Path):
        self.directory = directory  # QEMU can read the files in it.
        self.uri = f"qemu+unix:///system?socket={directory}/run/libvirt/libvirt-sock"
        self._command = ["virsh", "--connect", self.uri]

    def try_virsh(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [*self._command, *map(str, arguments)], capture_output=True, text=True,
            timeout=TIMEOUT_SECONDS, env={**os.environ, "LC_ALL": "C"},
            restore_signals=False,  # SIGPIPE can end virsh after a successful migration.
        )

    def run_virsh(self, *arguments: object) -> str:
        return run_tool("env", "LC_ALL=C", *self._command, *arguments).strip()

    def define_empty_domain(self, name: str, disk_xml: str, shares_memory: bool = False) -> None:
        """The domain has no operating system, so only run_disk_command() writes to its disks."""
        (self.directory / "domain.xml").write_text(f"""
            <domain type='qemu'>
              <name>{name}</name>
              <memory unit='MiB'>32</memory>
              {_SHARED_MEMORY_XML if shares_memory else ''}
              <os><type arch='x86_64'>hvm</type></os>
              <features><acpi/></features>
              <devices>
                {disk_xml}<controller type='usb' model='none'/><memballoon model='none'/>
              </devices>
            </domain>""")
        self.run_virsh("define", self.directory / "domain.xml")

    def run_disk_command(self, name: str, disk_index: int, command: str) -> None:
        """Runs a qemu-io command on a virtio disk, as a request of the guest."""
        device = f"/machine/peripheral/virtio-disk{disk_index}/virtio-backend"
        self.run_virsh("qemu-monitor-command", name, "--hmp", f'qemu-io -d {device} "{command}"')

    def plug_disk(self, name: str, disk_xml: str) -> None:
        (self.directory / "disk.xml").write_text(disk_xml)
        self.run_virsh("attach-device", name, self.directory / "disk.xml", "--live")

    def wrap_program(self, program_name: str, script: str) -> None:
        """The hook and libvirtd then run the shell commands `script` before that program."""
        wrapper_path = self.directory / "bin" / program_name
        wrapper_path.write_text(
            f'#!/bin/sh\nPATH=${{PATH#*:}}\n{script}\nexec {program_name} "$@"\n'
        )
        wrapper_path.chmod(0o755)

    def intercept_libvirt_calls(self, script: str) -> None:
        """The hook then runs the shell commands `script` before and after calls of libvirt.

        Their arguments are `before` or `after`, the function's name and its arguments. A nonzero
        exit status fails the call. libvirt_interception/sitecustomize.py lists the functions.
        """
        path = self.directory / "bin/intercept-libvirt-call"
        path.with_suffix(".new").write_text(f"#!/bin/sh\n{script}\nexit 0\n")
        path.with_suffix(".new").chmod(0o755)
        path.with_suffix(".new").rename(path)

    def wrap_hook(self, script: str) -> None:
        """The hook then runs the shell commands `script` first."""
        hook_path = self.directory / "etc/hooks/qemu.d/firn"
        hook_path.write_text(hook_path.read_text().replace("\nexec ", f"\n{script}\nexec "))

    def try_migration(
        self, name: str, destination: "LibvirtHost", *options: object
    ) -> subprocess.CompletedProcess[str]:
        return self.try_virsh(
            "migrate", "--live", name, destination.uri, "--listen-address", "127.0.0.1",
            "--migrateuri", "tcp://127.0.0.1", *options,
        )

    def define_domain(
        self, name: str, boot_files: tuple[Path, Path], disk_xml: str, shares_memory: bool = False
    ) -> Path:
        """Returns the path of the console output of all boots."""
        console_path = self.directory / f"{name}.log"
        console_path.touch()
        emulator_path = self.directory / "qemu-system-x86_64"
        if not emulator_path.exists():
            emulator_path.write_text(_EMULATOR_SCRIPT)
            emulator_path.chmod(0o755)
        (self.directory / "domain.xml").write_text(f"""
            <domain type='qemu'>
              <name>{name}</name>
              <memory unit='MiB'>256</memory>
              {_SHARED_MEMORY_XML if shares_memory else ''}
              <os>
                <type arch='x86_64'>hvm</type>
                <kernel>{boot_files[0]}</kernel>
                <initrd>{boot_files[1]}</initrd>
                <cmdline>{KERNEL_ARGUMENTS}</cmdline>
              </os>
              <features><acpi/></features>
              <devices>
                <emulator>{emulator_path}</emulator>
                {disk_xml}
                <serial type='file'><source path='{console_path}' append='on'/></serial>
                <controller type='usb' model='none'/>
                <memballoon model='none'/>
              </devices>
            </domain>""")
        self.run_virsh("define", self.directory / "domain.xml")
        return console_path


@contextlib.contextmanager
def run_libvirt(
    cluster: CommandLine, previous_host: Optional[LibvirtHost] = None, daemon_config: str = "",
    qemu_config: str = "",
) -> Iterator[LibvirtHost]:
    """Starts with the domain definitions of `previous_host`, like that host after a reboot."""
    with (
        tempfile.TemporaryDirectory(prefix="firn-libvirt-") as name,
        _reserve_migration_ports() as ports,
    ):
        directory = Path(name)
        directory.chmod(0o755)
        (directory / "run").mkdir()
        (directory / "bin").mkdir()
        (directory / "etc/hooks/qemu.d").mkdir(parents=True)
        if previous_host:
            shutil.copytree(
                previous_host.directory / "etc/qemu", directory / "etc/qemu", symlinks=True
            )
        (directory / "etc/qemu.conf").write_text(
            f"{_QEMU_CONFIG}migration_port_min = {ports[0]}\nmigration_port_max = {ports[-1]}\n"
            f"{qemu_config}"
        )
        (directory / "etc/libvirtd.conf").write_text(
            f'auth_unix_rw = "none"\nhost_uuid = "{uuid.uuid4()}"\n{daemon_config}'
        )
        hook_path = directory / "etc/hooks/qemu.d/firn"
        command = shlex.join([
            "env", f"FIRN_CONFIG={cluster.config_path}", f"PYTHONPATH={_INTERCEPTION_DIRECTORY}",
            f"PATH={directory}/bin:{get_binary_path().parent}:/usr/bin", str(_HOOK_PATH),
        ])
        hook_path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        hook_path.chmod(0o755)
        with subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount", "--pid", "--kill-child",
             "--mount-proc", "--uts", "sh", "-c", _START_SCRIPT, hook_path],
            cwd=directory, stdin=subprocess.DEVNULL,
        ) as process:
            try:
                host = LibvirtHost(directory)
                wait_until(lambda: host.try_virsh("list").returncode == 0, "libvirtd answers")
                yield host
            finally:
                process.kill()
