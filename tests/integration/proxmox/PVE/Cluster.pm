package PVE::Cluster;

use v5.36;

use File::Basename qw(basename);
use JSON::PP qw(decode_json);

sub cfs_update { }

# Each guest has a file VMID.entry in $ENV{VM_CONFIG_DIRECTORY}, with its type and node.
sub get_vmlist {
    my %entries;
    for my $path ($ENV{VM_CONFIG_DIRECTORY} ? glob "$ENV{VM_CONFIG_DIRECTORY}/*.entry" : ()) {
        open my $file, '<', $path or die "cannot open $path: $!\n";
        $entries{ basename($path, '.entry') } = decode_json(scalar readline $file);
    }
    return { ids => \%entries };
}

1;
