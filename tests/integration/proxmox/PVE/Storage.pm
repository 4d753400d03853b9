# A stand-in for the modules of Proxmox VE that the plugin uses.
package PVE::Storage;

use v5.36;

use PVE::Storage::Plugin;

sub APIVER { return 17 }

1;
