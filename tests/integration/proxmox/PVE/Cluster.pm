package PVE::Cluster;

use v5.36;

use File::Basename qw(basename);

sub cfs_update { }

# Each VM has a file VMID.json in $ENV{VM_CONFIG_DIRECTORY}.
sub get_vmlist {
    my @paths = $ENV{VM_CONFIG_DIRECTORY} ? glob "$ENV{VM_CONFIG_DIRECTORY}/*.json" : ();
    return { ids => { map { basename($_, '.json') => { type => 'qemu', node => 'node' } } @paths } };
}

1;
