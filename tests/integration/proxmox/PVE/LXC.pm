package PVE::LXC;

use v5.36;

# A running container has a file VMID.container-pid in $ENV{VM_CONFIG_DIRECTORY}.
sub check_running ($guest_id) { return -e "$ENV{VM_CONFIG_DIRECTORY}/$guest_id.container-pid" }

1;
