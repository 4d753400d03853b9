package PVE::QemuConfig;

use v5.36;

use JSON::PP qw(decode_json);

sub config_file ($class, $guest_id, $node) { return "$ENV{VM_CONFIG_DIRECTORY}/$guest_id.json" }

sub load_config ($class, $guest_id, $node) {
    open my $file, '<', $class->config_file($guest_id, $node) or die "cannot open the file: $!\n";
    return decode_json(scalar readline $file);
}

1;
