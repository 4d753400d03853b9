package PVE::QemuServer::Helpers;

use v5.36;

# A running VM has a file VMID.pid in $ENV{VM_CONFIG_DIRECTORY}.
sub vm_running_locally ($guest_id) { return -e "$ENV{VM_CONFIG_DIRECTORY}/$guest_id.pid" }

1;
