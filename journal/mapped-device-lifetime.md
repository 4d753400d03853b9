# The lifetime of a mapped device

A device of `volume map` must serve one volume until it is unmapped, and must never deadlock its host. It did neither:
[N1152](bugs/N1152-lost-device-passes-to-another-volume.md), [N1043](bugs/N1043-disconnection-waits-for-first-open.md),
[N1199](bugs/N1199-resize-deadlocks-mapped-device.md), [N1201](bugs/N1201-reboot-with-mapped-volume-hangs.md).
The rejected options were judged from the sources of Linux 6.1, Linux 6.12 and systemd 252, and were not built.

## Keeping the index of a lost device

| Option | Result |
|---|---|
| The mapper keeps the device open | The first idea. But the kernel writes back and drops a device's page cache at its last close. A `dd` without `fsync` would miss the next snapshot, and a migration's destination would keep blocks that udev had read early. The index would also last only as long as the process. |
| Firn chooses indexes that it has never used | Other NBD clients would still take the old one. |
| The device stays configured, with a reconnection timeout of 0 | Chosen. It needs no process and no open, and the kernel checks the backend, so the command cannot hit another volume. |

Requests that already wait keep their timeout of a year, and only a socket or a disconnection wakes them. They get one end of a socket pair, which closes after 1 s.
The backend now names the volume too, so that `volume unmap` finds the devices of a snapshot or of a deleted volume.

## Resizing

Linux 6.12 waits for all requests before it changes the size, and holds the lock of generic netlink meanwhile. A connection that fails then cannot be replaced.

| Option | Result |
|---|---|
| The size directly after the socket | Requests of the old connection are repeated only after 5 s. The host's netlink would block as long, and one slow request would deadlock it. |
| The mapper proxies the connection during the resize, and repeats requests itself | The only way to survive an agent's crash within the call. It needs a second NBD implementation, and another pause of 5 s to leave the proxy. |
| Wait until requests complete on the new connection, and make the timeouts finite for the call | Chosen. The call lasts as long as the pending requests. A crash within it fails them, and the host goes on. |

## Shutdown

The obvious order, agent before mapper before `blockdev@dev-nbd0.target`, is a cycle. systemd puts a mount without `_netdev` before `local-fs.target`, and every ordinary service, like the network, after it.
Ordering the mapper before `remote-fs-pre.target` would help only mounts with that option, and is a cycle with an etcd that starts after `remote-fs.target`.

So the mapper is a scope that stops before the agent, and unmounts its file systems itself. It waits for the services that are ordered after a mount, and for open files.
A scope, unlike a service, keeps the forked process with its configuration and its pipe to the command, so hosts without systemd run the same code.
