package PVE::Tools;

use v5.36;

use Exporter qw(import);
use File::Temp;

our @EXPORT_OK = qw(run_command);

# `command` is a list of words, or a pipeline of such lists.
sub run_command ($command, %options) {
    my @stages = ref $command->[0] ? @$command : ($command);
    my $pipeline = join ' | ', map { join ' ', map { quotemeta } @$_ } @stages;
    my %files = (outfunc => File::Temp->new, errfunc => File::Temp->new);
    my $redirections = join ' ', $options{input} // '', $options{output} // ">$files{outfunc}", "2>$files{errfunc}";
    my $status = system('bash', '-o', 'pipefail', '-c', "{ $pipeline; } $redirections") >> 8;
    for my $key (keys %files) {
        for my $line (readline $files{$key}) {
            chomp $line;
            $options{$key} ? $options{$key}->($line) : warn "$line\n";
        }
    }
    die "$pipeline: exit status $status\n" if $status != 0 && !$options{noerr};
    return $status;
}

1;
