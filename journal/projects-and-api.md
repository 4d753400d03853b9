# Projects, quotas and the management API

## Problem

A control panel needed the key that can destroy everything, and one runaway volume could fill the cluster. The hard parts
are what a quota counts, and what a lost or rolled-back etcd does to names, projects and revoked tokens.

## What a quota counts

This section and the next describe the design up to 77667fd. [A quota on provisioned size](provisioned-quota.md) has replaced it.

A tenant at its quota must still be able to overwrite. But an overwrite of data that a snapshot or a parent holds adds data.

| Option | Verdict |
|---|---|
| The sum of volume sizes | Exact and needs no agent, but ends thin provisioning, and says nothing about snapshots |
| Occupied bytes; hold back whatever adds to them | Stops the overwrites of every clone and of every volume with a snapshot |
| Occupied bytes; admit all overwrites | No bound: 1,000 clones of a 10 GB image cost nothing, and can then write 10 TB |
| **Mapped bytes plus the bytes that snapshots retain** | Chosen. An upper bound on the occupied data that no overwrite raises. A first snapshot costs a whole copy |

The client does not know how much of a volume no snapshot holds yet. So a snapshot requires room for all of its mapped bytes. Checking only
that the quota is not used up would let a snapshot take a project to 198%, and stall its guests.

## Enforcement

The controller gives every attached volume all that is left of the quota. Dividing the rest would make the quota exact, but with 100 volumes
a single writer would get 1% of it per round, and would stall far below the quota while no controller runs. The agent counts undurable
writes as growth, so one growing volume ends exactly at the quota; `test_projects.py` asserts that to the byte.

Three `qemu-io` writers that started together under a quota of 300 MiB ended at 456 MiB (one run on loopback).

A new attachment has no limit until the next round. Holding its growth back instead would add up to a second to every migration.

A write at the quota waits, and so do later requests of its connection. Failing it, or letting a trim pass it, would break P5 or P1.

## Rename

Records are stored by name. Writing the new key and then deleting the old one shows two records of one volume to every reader,
among them release 0.1.0. The store therefore gained one transaction, `compare_and_move`.

A rebuild used to keep the name in an outdated record. After two volumes had exchanged names, an old etcd would then have given a guest
the other's disk. A rename now counts as a change of the settings, which the disks expose, and the rebuild takes the name from the label.
A deletion first offers the record to the disks as a label, because it could otherwise precede the controller's detection.

## Tokens

| Where | Verdict |
|---|---|
| etcd | A backup or an old snapshot revives a revoked token, and nothing on the disks shows that |
| etcd, with revocations copied to the disks | A second kind of label, with its own rebuild |
| **One file per token on the API's host** | Chosen. Needs no etcd, so revocation and `/v1/health` work during an outage. Several API hosts need copies |

A token holds its project's random id, so it does not pass to the next customer with that name.

## Server

libmicrohttpd has a small C header, and bounds connections and header memory. cpp-httplib is a large header, and Debian's CivetWeb is built for
serving files and scripts. Each request runs like a command: on its own thread, with its own event loop and connections. So it needs no hand-off between
threads, follows key rotation, and cannot block another request. The price is new connections for each request:
2,400 `getVolume` calls from 40 threads, each with its own TLS handshake, cost the daemon 7.4 ms of CPU each (loaded host, etcd without TLS).

The server routes and validates by `openapi.json`. The test of refusals enumerates that document, so it covers any operation that is added.
