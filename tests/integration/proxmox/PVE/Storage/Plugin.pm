package PVE::Storage::Plugin;

use v5.36;

use List::Util qw(first);

sub check_config ($class, $storage_id, $config, @) { return {%$config} }

sub find_free_diskname ($class, $storage_id, $config, $guest_id, @) {
    my %is_used = map { ($_->{volid} =~ /-disk-(\d+)\z/)[0] // '' => 1 }
        $class->list_images($storage_id, $config, $guest_id)->@*;
    return "vm-$guest_id-disk-" . first { !$is_used{$_} } 0 .. 99;
}

sub write_common_header ($file, $size_bytes) { syswrite $file, pack('Q<', $size_bytes) }

sub read_common_header ($file) {
    sysread $file, my $header, 8;
    return unpack 'Q<', $header;
}

1;
