"""A Linux guest under QEMU whose disk is a volume."""

import contextlib
import fcntl
import functools
import lzma
import re
import shutil
import subprocess
import tempfile
import urllib.parse
from pathlib import Path
from typing import Iterator, Optional, Sequence

from support.block_io import run_tool
from support.command_line import REPOSITORY_DIRECTORY

KERNEL_ARGUMENTS = "console=ttyS0 loglevel=1 panic=-1 mitigations=off"
# Under emulation, QEMU 7.2 misses dirty pages of memory whose size is a multiple of 256 KiB.
MEMORY_KIB = 256 * 1024 + 8
MEMORY_ARGUMENTS = ["-m", f"{MEMORY_KIB}K"]
SHARED_MEMORY_ARGUMENTS = [
    "-object", f"memory-backend-memfd,id=memory,size={MEMORY_KIB}K,share=on",
    "-machine", "memory-backend=memory",
]
_MODULE_NAMES = ["virtio_pci", "virtio_blk", "crc32c_generic", "ext4", "nbd"]
_CACHE_DIRECTORY = REPOSITORY_DIRECTORY / "build/test-guest"
_RECONNECT_SECONDS = 20


@functools.cache
def get_qemu_major_version() -> int:
    """scripts/with-backports.sh changes it from 7 to 10."""
    return int(re.findall(r"version (\d+)", run_tool("qemu-system-x86_64", "--version"))[0])


def _read_backports_index(directory: Path) -> list[str]:
    """Indexes Debian 12's backports in `directory`, and returns apt's options for that index."""
    (directory / "lists/partial").mkdir(parents=True)
    (directory / "sources.list").write_text(
        "deb http://deb.debian.org/debian bookworm-backports main\n")
    options = [f"-o{option}" for option in (
        "APT::Sandbox::User=root", f"Dir::Cache={directory}", "Dir::Etc::SourceParts=-",
        f"Dir::State::Lists={directory}/lists", f"Dir::Etc::SourceList={directory}/sources.list")]
    subprocess.run(["apt-get", *options, "update", "--error-on=any"], check=True)
    return options


def _download_kernel(directory: Path, module_names: Sequence[str], uses_backports: bool) -> None:
    """Extracts Debian's kernel image and `module_names` to `directory`."""
    with tempfile.TemporaryDirectory() as temporary_name:
        root = Path(temporary_name)
        apt_options = _read_backports_index(root / "apt") if uses_backports else []
        dependencies = run_tool("apt-cache", *apt_options, "depends", "linux-image-amd64")
        package = re.findall(r"Depends: (linux-image\S+)", dependencies)[0]
        subprocess.run(["apt-get", *apt_options, "download", package], cwd=root, check=True)
        run_tool("dpkg", "-x", next(root.glob("*.deb")), root)
        version = next((root / "lib/modules").iterdir()).name
        run_tool("/sbin/depmod", "-b", root, version)
        listing = run_tool(
            "/sbin/modprobe", "-d", root, "-S", version, "--show-depends", "-a", *module_names
        )
        paths = [Path(path) for path in dict.fromkeys(re.findall(r"insmod (\S+)", listing))]
        (directory / "modules").mkdir(parents=True, exist_ok=True)
        names = [path.name.removesuffix(".xz") for path in paths]
        for path, name in zip(paths, names):
            content = path.read_bytes()
            (directory / "modules" / name).write_bytes(
                lzma.decompress(content) if path.suffix == ".xz" else content)
        (directory / "modules/order").write_text("".join(f"{name}\n" for name in names))
        shutil.copy(root / f"boot/vmlinuz-{version}", directory / "vmlinuz")


def build_boot_files(
    directory: Path, job_name: str, program_names: Sequence[str] = (), *,
    extra_module_names: Sequence[str] = (), extra_directory: Optional[Path] = None,
    uses_backports: bool = False,
) -> tuple[Path, Path]:
    """Returns a kernel and an initrd in `directory` that run the script `job_name`.

    The guest has BusyBox and the host's programs `program_names`, which may be paths, in /usr/bin,
    and a copy of `extra_directory` in /extra. `uses_backports` selects Linux 6.12 instead of 6.1.
    """
    module_names = [*_MODULE_NAMES, *extra_module_names]
    cache_directory = _CACHE_DIRECTORY / "-".join(module_names + ["backports"] * uses_backports)
    cache_directory.mkdir(parents=True, exist_ok=True)
    with (cache_directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (cache_directory / "vmlinuz").exists():
            _download_kernel(cache_directory, module_names, uses_backports)
    root = directory / "initrd"
    shutil.copytree(cache_directory / "modules", root / "modules")
    if extra_directory:
        shutil.copytree(extra_directory, root / "extra")
    (root / "bin").mkdir()
    shutil.copy("/bin/busybox", root / "bin")
    (root / "usr/bin").mkdir(parents=True)
    for program in (Path("/usr/bin", name) for name in program_names):
        shutil.copy(program, root / "usr/bin")
        for path in re.findall(r"(/\S+) \(0x", run_tool("ldd", program)):
            (root / path[1:]).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(path, root / path[1:])
    shutil.copy(Path(__file__).with_name(job_name), root / "job")
    shutil.copy(Path(__file__).with_name("guest_init.sh"), root / "init")
    (root / "init").chmod(0o755)
    names = "".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*")))
    with (directory / "initrd.cpio").open("wb") as archive:
        command = ["cpio", "--create", "--format=newc", "--quiet"]
        subprocess.run(command, cwd=root, input=names.encode(), stdout=archive, check=True)
    shutil.rmtree(root)
    return Path(shutil.copy(cache_directory / "vmlinuz", directory)), directory / "initrd.cpio"


@contextlib.contextmanager
def run_qemu(
    boot_files: tuple[Path, Path], console_path: Path, arguments: Sequence[str]
) -> Iterator[None]:
    """Ends with SIGKILL, which is a power loss of the guest."""
    console_path.touch()
    command = [
        "qemu-system-x86_64", "-accel", "tcg", *MEMORY_ARGUMENTS, "-nodefaults", "-nic", "none",
        "-display", "none", "-no-reboot", "-serial", f"file:{console_path}",
        "-kernel", str(boot_files[0]), "-initrd", str(boot_files[1]), "-append", KERNEL_ARGUMENTS,
        *arguments,
    ]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def run_guest(uri: str, directory: Path) -> Iterator[Path]:
    """Runs guest_blocks.sh, which sees I/O errors. Yields the path of the console output."""
    parts = urllib.parse.urlsplit(uri)
    socket_path = urllib.parse.parse_qs(parts.query)["socket"][0]
    export_name = urllib.parse.unquote(parts.path[1:])
    arguments = [
        "-blockdev", f"driver=nbd,node-name=disk,server.type=unix,server.path={socket_path},"
        f"export={export_name},reconnect-delay={_RECONNECT_SECONDS}",
        "-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report",
    ]
    console_path = directory / "console.log"
    with run_qemu(build_boot_files(directory, "guest_blocks.sh"), console_path, arguments):
        yield console_path
