# N1520: Backups of a cloned Proxmox VM with a TPM failed until its first stop

**Found by:** an independent tester (a model).

**How it showed:** After `qm clone` and `qm start`, a backup's second connection to the TPM state was refused.

**Cause:** The clone activates the new disk before the configuration names it as a TPM state, and later activations reused that attachment with its limit of one connection. A migration copied the limit.

**Fix:** An activation replaces an attachment without a client that allows fewer connections than it asks for. A migration takes the higher limit.

**Cost:** One detach and attach at the first start of such a VM.

**Test:** `test_tpm_state_that_was_activated_before_its_config_is_opened_twice`.
