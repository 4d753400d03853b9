# N1206: Proxmox could not back up a TPM state or regenerate cloud-init while a VM ran

**Found by:** An independent tester (a model).

**Symptom:** The second open failed with "the export is in use (max_connections=1)".

**Cause:** `volume activate` always allowed one connection.

**Fix:** It has `--max-connections`. The plugin passes 2 for cloud-init and for the VM's `tpmstate0`. Other disks keep the limit of 1, which protects them from a second VM on the node.

**Cost:** A VM that ran before the upgrade gets this when it next starts.

**Test:** `test_cloud_init_and_tpm_state_are_opened_twice` in `tests/regression/test_proxmox_lifecycle.py`.
