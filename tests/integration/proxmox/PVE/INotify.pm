package PVE::INotify;

use v5.36;

sub nodename { return $ENV{NODE_NAME} }

1;
