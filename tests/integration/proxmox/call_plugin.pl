# Calls one method of the plugin, and prints the list of its results as JSON.
# Usage: call_plugin.pl PLUGIN_PATH LINK_DIRECTORY METHOD JSON_ARGUMENTS
# An argument {"open": [MODE, PATH]} becomes a file handle.
use v5.36;

use JSON::PP qw(decode_json encode_json);
use PVE::Storage;

my ($plugin_path, $link_directory, $method, $arguments) = @ARGV;
require $plugin_path;
{
    no warnings 'once';
    $PVE::Storage::Custom::FirnPlugin::LINK_DIRECTORY = $link_directory;
}

sub convert_argument ($argument) {
    return $argument if ref $argument ne 'HASH' || !$argument->{open};
    local $^F = 255; # Child processes inherit the file.
    open my $file, $argument->{open}[0], $argument->{open}[1] or die "cannot open the file: $!\n";
    return $file;
}

my @results = PVE::Storage::Custom::FirnPlugin->$method(map { convert_argument($_) } decode_json($arguments)->@*);
say encode_json(\@results);
