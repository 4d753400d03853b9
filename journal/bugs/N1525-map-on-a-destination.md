# N1525: `volume map` on the destination of a failed migration took the volume from its owner

**Found by:** an independent tester (a model).

**How it showed:** A failed migration had left its incoming attachment. `volume map` on that host succeeded, and the first write ended the running owner's attachment.

**Cause:** The command reused any attachment of its host.

**Fix:** It uses an incoming attachment only with `--guest` and the source's guest id. The Proxmox plugin passes that, for the TPM state of a migrating VM.

**Cost:** A script that maps an incoming attachment must name the guest on both hosts.

**Test:** `map_on_destination_of_failed_migration` in `tests/integration/guest_mapping_faults.sh`.
