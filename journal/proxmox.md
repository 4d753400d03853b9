# The Proxmox VE plugin, and a block device of the host

## One call for a start, a migration and a restart

Proxmox calls `activate_volume` in all three cases. `volume activate` tells them apart by the owner's state, which `docs/proxmox.md` lists. The guest id comes from the disk's name, so it does not guard against
another VM; the plugin therefore [allows a migration only when Proxmox runs one](bugs/N1179-other-vm-takes-disk.md).

| A path for QEMU | Verdict |
|---|---|
| A constant link per volume | QEMU reconnects to whatever is behind it, so each change of the link needs proof that the previous process has ended |
| The attachment's own socket and export name | Chosen. Proxmox asks for a disk's options after the activation |

The exceptions are the cloud-init image and saved RAM, whose paths `qemu-server` reads before it activates the volume. They alone have a link and an export alias; a guest writes neither.

A storage without `shared` would be copied onto itself by a migration, and the source then deleted. The plugin therefore sets it.

### Why the libvirt hook does not use it

The hook never forces, and does not guess: libvirt calls it separately for a migration. `activate` has less information, and each of its cases for another host's attachment would remove a guard.

| The other host's attachment | `activate` | The hook |
|---|---|---|
| Has a client | Opens an attachment whose first write takes the volume | Refuses a start. For a migration it opens a provisional attachment, because an offline migration looks the same (N413) |
| Has been replaced | Migrates from the new one, if its guest id is the same | Names the attachment of the guest's memory, and fails |
| Has no client | Ends it | Leaves that to the source's hook, which knows whether saved memory stays valid (K6) |

With `activate` in place of `attach`, three of the four tests that were run failed. In `test_start_without_a_stored_definition_cannot_take_the_volume` the running guest lost its volume.
Options for all three cases would make `activate` a second `attach`, so the hook keeps that command.

### A constant path for other drivers

| Design | Verdict |
|---|---|
| The agent listens on a path per volume | It cannot tell whether a connecting process has seen lost writes of an attachment on another host |
| `activate` replaces a link | A repeated activation after a loss would let the old process reconnect |
| `activate --constant-path` creates a link, and only `deactivate` removes it | Chosen. It is the rule of the hook, whose `release` call is the same statement that the process has ended |

The link's path follows from the volume's name, so that `deactivate` needs no option and cannot forget it.

## Hibernation

A resume needs the identity of the attachment that the saved memory saw ([N1157](bugs/N1157-hibernated-vm-resumes-after-loss.md)). The plugin gets no call for a hibernation whose state is on another storage.

| Evidence | Verdict, by reading |
|---|---|
| The volume's last attachment is restorable | Wrong after an operator has attached and detached the volume: that attachment is restorable too. Kept only for a volume without a label, from 0.2.0 |
| A label that the deactivation sets | Refuses a valid state if that deactivation fails, and the node then reboots in order |
| A label that each activation sets | Chosen. A migration's destination adds the source's id ([N1373](bugs/N1373-failed-migration-refuses-resume.md)), and a second label detects later writers ([N1370](bugs/N1370-hibernated-vm-resumes-after-foreign-write.md)) |

## With the real modules

`PVE::Storage` 9.1.26 and `libpve-common-perl` 9.2.15 were run from their public source on Debian 12, with stubs for the cluster's modules. The nine tests of `test_proxmox.py` passed with the real base class.
Through `PVE::Storage`'s own functions, one script passed: parsing and writing `storage.cfg`, allocation, activation, block device options, a snapshot with rollback and deletion, a resize, a template,
a linked clone, listing, status, a move to a directory storage and back, and freeing. The calls for containers follow `pve-container` 6.1.30 by reading only.

Found by the tests: `nbdcopy` truncates a regular file on its standard output, which removed the header of an exported stream.

## `volume map`

| Design | Verdict |
|---|---|
| `nbd-client` | One more dependency, and it would still need a process that knows when an attachment has ended |
| A proxy between kernel and agent that repeats requests | Not built: a further copy of all data, and its crash would end the device |
| The kernel's own reconnection, driven through netlink | Chosen. The process only supplies sockets, so the device survives it |

The kernel repeats a request of a failed connection only at the request's timeout, and also drops a working connection then. With 5 s, a volume that waits for space reconnects every 5 s.
That is safe, because the agent accepts the new connection only after the old one has ended.

The kernel reports success for a socket that it does not need. So the process connects only after the kernel's event for a dead link, instead of watching a copy of the socket, which would see the end earlier.
