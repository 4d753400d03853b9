"""Python loads this into the hook, for LibvirtHost.intercept_libvirt_calls()."""

import shutil
import subprocess
from typing import Any

import libvirt
import libvirt_qemu


def run_script(*arguments: object) -> None:
    if (path := shutil.which("intercept-libvirt-call")) and subprocess.run(
        [path, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL
    ).returncode:
        raise libvirt.libvirtError(f"{path} has failed for {arguments}")


def intercept_function(owner: object, name: str) -> None:
    def call_function(*arguments: object) -> Any:
        run_script("before", name, *arguments)
        result = function(*arguments)
        run_script("after", name, *arguments)
        return result

    function = getattr(owner, name)
    setattr(owner, name, call_function)


intercept_function(libvirt, "open")
intercept_function(libvirt.virDomain, "abortJob")
intercept_function(libvirt.virDomain, "resume")
intercept_function(libvirt.virDomain, "suspend")
intercept_function(libvirt_qemu, "qemuMonitorCommandWithFiles")
