# Zero blocks in writes (N523)

A guest that wrote zeros over its free space, to shrink a thin disk, allocated all of it three times. Only QEMU's `detect-zeroes=unmap` avoided that.

| Option | Result |
|---|---|
| Print `detect-zeroes=unmap` | Covers only QEMU through NBD, and only whole requests |
| Split a mixed write into several operations | Not atomic: recovery could cut between them |
| Convert only writes that are wholly zero | A file system's mixed requests keep their zeros |
| **Zeroing pieces within the write's operation** | Chosen |

A piece always had its own kind, and recovery has always applied the pieces of an operation together, when it sees the last one. So no format changes, and earlier releases replay such a log.

The payload is examined at two points. Admission changes a wholly zero write into a zeroing, so that it needs no space, credit or buffer, also on a full cluster.
That happens in the volume's time slice and is charged to it, because a guest can submit gigabytes of zeros at once. A mixed write is admitted with its full size, and the write buffer omits its zero blocks.

A vhost-user guest can change a page at any time. Two obvious implementations are wrong for that reason:

- `memcmp(bytes, bytes + 1, size - 1)` after a check of the first byte accepts a page that changes to all ones in between. glibc's `memcmp` also reads a mismatching byte again, and returns 0 if it has changed.
  The loop here accepts a block only if it has read every byte as 0.
- Finding where the data ends, and then measuring the zeros from there, examines one block twice. If it changes in between, the write gains a piece without saving a byte, and can overrun its reservation
  in the buffer. One pass decides both lengths.

**Costs.** Data costs one cache line per block, which the copy needs next. A zero block within data splits its fragment, as a 4 KiB overwrite does. A range of zeros is no longer "overwritten" on a full cluster, but grows.
