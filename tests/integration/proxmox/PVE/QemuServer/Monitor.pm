package PVE::QemuServer::Monitor;

use v5.36;

use IO::Socket::UNIX;
use JSON::PP qw(decode_json encode_json);

# Sends one command to the QMP socket at $ENV{QMP_PATH}.
sub mon_cmd ($guest_id, $command, %arguments) {
    delete $arguments{timeout};
    my $socket = IO::Socket::UNIX->new(Peer => $ENV{QMP_PATH}) or die "cannot connect: $!\n";
    my $reply;
    for my $request ({ execute => 'qmp_capabilities' }, { execute => $command, arguments => \%arguments }) {
        print $socket encode_json($request), "\n";
        do { $reply = decode_json(scalar readline $socket) } until exists $reply->{return} || $reply->{error};
        die "$reply->{error}{desc}\n" if $reply->{error};
    }
    return $reply->{return};
}

1;
