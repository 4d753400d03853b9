package PVE::QemuConfig;

use v5.36;

use JSON::PP qw(decode_json);

sub load_config ($class, $guest_id, $node) {
    open my $file, '<', "$ENV{VM_CONFIG_DIRECTORY}/$guest_id.json" or die "cannot open the file: $!\n";
    return decode_json(scalar readline $file);
}

1;
