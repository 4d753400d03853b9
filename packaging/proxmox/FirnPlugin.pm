# The Proxmox VE storage type `firn`. Each method is one or a few `firn` commands; see docs/proxmox.md.
package PVE::Storage::Custom::FirnPlugin;

use v5.36;

use File::Basename qw(dirname);
use File::Path qw(make_path);
use JSON::PP qw(decode_json);
use List::Util qw(any min);
use PVE::Tools qw(run_command);

use base qw(PVE::Storage::Plugin);

my $API_VERSION_MAX = 17;
# A template is this snapshot of its volume, so that any number of nodes can read it.
my $TEMPLATE_SNAPSHOT = '__base__';
my $SNAPSHOT_CONNECTION_COUNT_MAX = 64;
my $RECONNECT_DELAY_SECONDS = 600;
our $LINK_DIRECTORY = '/run/firn-proxmox';

sub api { return min(PVE::Storage::APIVER(), $API_VERSION_MAX) }

sub type { return 'firn' }

sub plugindata {
    return {
        content => [{ images => 1, rootdir => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
    };
}

sub properties {
    return {
        'firn-config' => {
            description => 'Configuration file of Firn. Default: /etc/firn/firn.toml',
            type => 'string',
            format => 'pve-storage-path',
        },
        'firn-project' => { description => 'Project of new volumes', type => 'string' },
        # The HA manager restarts a guest about two minutes after its node has fallen silent.
        'firn-takeover-after' => {
            description => 'Seconds of silence after which a node loses its volumes to a start elsewhere',
            type => 'integer',
            minimum => 0,
            default => 60,
        },
    };
}

sub options ($class) {
    return { map { $_ => { optional => 1 } } qw(nodes disable content shared bwlimit),
        keys $class->properties()->%* };
}

# Without `shared`, a migration would copy each volume onto itself and then delete it.
sub check_config ($class, $storage_id, $config, $is_creation, @rest) {
    my $checked = $class->SUPER::check_config($storage_id, $config, $is_creation, @rest);
    $checked->{shared} = 1 if $is_creation || exists $checked->{shared};
    return $checked;
}

my sub build_command ($config, @arguments) {
    my $path = $config->{'firn-config'};
    return ['firn', $path ? ('--config', $path) : (), @arguments];
}

# Returns the JSON document. Dies with Firn's message, unless the error has the code `ignored_code`.
my sub run_firn ($config, $arguments, %options) {
    my $output = '';
    my $status = run_command(
        build_command($config, '--json', @$arguments),
        outfunc => sub ($line) { $output .= $line },
        errfunc => sub ($line) { },
        noerr => 1,
    );
    my ($untainted) = $output =~ /^(.+)\z/s or die "firn @$arguments: exit status $status\n";
    my $document = decode_json($untainted);
    return $document if $status == 0;
    return undef if $document->{code} eq ($options{ignored_code} // '');
    die "firn: $document->{error}\n";
}

sub parse_volname ($class, $name) {
    my ($kind, $guest_id) = $name =~ /^(vm|base)-(\d+)-[\w.-]+\z/a
        or die "invalid name of a Firn volume: '$name'\n";
    return ('images', $name, $guest_id, undef, undef, $kind eq 'base', 'raw');
}

my sub get_volume_name ($storage_id, $name) { return "$storage_id.$name" }

# The volume, or VOLUME@SNAPSHOT for a snapshot or a template.
my sub get_export_source ($storage_id, $name, $snapshot) {
    $snapshot //= $TEMPLATE_SNAPSHOT if $name =~ /^base-/;
    return get_volume_name($storage_id, $name) . (defined $snapshot ? "\@$snapshot" : '');
}

my sub is_cloud_init ($name) { return scalar $name =~ /-cloudinit\z/ }

my sub get_guest_option ($name) {
    return ('--guest', 'pve-' . (__PACKAGE__->parse_volname($name))[2]);
}

my sub get_project_option ($config) {
    return $config->{'firn-project'} ? ('--project', $config->{'firn-project'}) : ();
}

# Returns the URI of this node's attachment of `source`, as the last activation recorded it.
my sub read_uri ($source) { return readlink "$LINK_DIRECTORY/$source.uri" }

my sub replace_link ($target, $path) {
    make_path(dirname($path));
    symlink($target, "$path.$$") && rename("$path.$$", $path) or die "cannot create $path: $!\n";
}

my sub deactivate_source ($config, $source) {
    my $outcome = run_firn($config, ['volume', 'deactivate', $source]);
    warn "firn: the attachment of '$source' was lost with its undurable writes\n" if $outcome->{was_lost};
    unlink "$LINK_DIRECTORY/$source.uri", "$LINK_DIRECTORY/$source.sock";
}

sub activate_storage ($class, $storage_id, $config, @) { return 1 }

sub status ($class, $storage_id, $config, @) {
    my $space = run_firn($config, ['df']);
    my ($used, $free) = $space->@{qw(live_bytes writable_bytes)};
    return ($used + $free, $free, $used, 1);
}

sub list_images ($class, $storage_id, $config, $guest_id = undef, $volume_ids = undef, @) {
    my @images;
    for my $volume (run_firn($config, ['volume', 'list'])->@*) {
        my ($name, $owner_id) = $volume->{name} =~ /^\Q$storage_id\E\.((?:vm|base)-(\d+)-.+)\z/ or next;
        my $volume_id = "$storage_id:$name";
        next if $volume_ids ? !any { $_ eq $volume_id } @$volume_ids : $owner_id != ($guest_id // $owner_id);
        push @images, { volid => $volume_id, vmid => $owner_id, format => 'raw',
            size => $volume->{size_bytes}, used => $volume->{used_bytes} // 0 };
    }
    return \@images;
}

sub volume_size_info ($class, $config, $storage_id, $name, @) {
    my $volume = run_firn($config, ['volume', 'status', get_volume_name($storage_id, $name)]);
    return wantarray ? ($volume->{size_bytes}, 'raw', $volume->{used_bytes} // 0, undef) : $volume->{size_bytes};
}

# Firn accepts the repetition of a creation, which must not give two disks one volume.
my sub has_volume ($config, $storage_id, $name) {
    my $arguments = ['volume', 'status', get_volume_name($storage_id, $name)];
    return defined run_firn($config, $arguments, ignored_code => 'not_found');
}

sub alloc_image ($class, $storage_id, $config, $guest_id, $format, $name, $size_kib, @) {
    die "Firn stores only the format raw, not '$format'\n" if $format ne 'raw';
    $name ||= $class->find_free_diskname($storage_id, $config, $guest_id);
    die "the name '$name' must start with 'vm-$guest_id-'\n" if $name !~ /^vm-$guest_id-/;
    die "volume '$storage_id:$name' already exists\n" if has_volume($config, $storage_id, $name);
    run_firn($config, ['volume', 'create', get_volume_name($storage_id, $name),
        '--size', int($size_kib) * 1024, get_project_option($config)]);
    return $name;
}

sub free_image ($class, $storage_id, $config, $name, @) {
    my $volume_name = get_volume_name($storage_id, $name);
    my $snapshots = run_firn($config, ['snapshot', 'list', $volume_name, '--brief'], ignored_code => 'not_found')
        or return undef;
    for my $snapshot (grep { $_->{agents}->@* } @$snapshots) {
        deactivate_source($config, "$volume_name\@$snapshot->{name}");
        run_firn($config, ['volume', 'detach', "$volume_name\@$snapshot->{name}"]);
    }
    deactivate_source($config, $volume_name);
    run_firn($config, ['volume', 'detach', $volume_name]);
    run_firn($config, ['volume', 'delete', $volume_name, '--yes']);
    return undef;
}

my sub rename_image ($config, $storage_id, $name, $new_name) {
    my $volume_name = get_volume_name($storage_id, $name);
    deactivate_source($config, $volume_name);
    run_firn($config, ['volume', 'rename', $volume_name, get_volume_name($storage_id, $new_name)]);
    return $new_name;
}

sub rename_volume ($class, $config, $storage_id, $name, $guest_id, $new_name = undef) {
    $new_name ||= $class->find_free_diskname($storage_id, $config, $guest_id);
    return "$storage_id:" . rename_image($config, $storage_id, $name, $new_name);
}

sub create_base ($class, $storage_id, $config, $name) {
    my $base_name = $name =~ s/^vm-/base-/r;
    die "volume '$name' is already a template\n" if $base_name eq $name;
    my $volume_name = get_volume_name($storage_id, $name);
    my $snapshot = "$volume_name\@$TEMPLATE_SNAPSHOT";
    deactivate_source($config, $volume_name);
    # An interrupted conversion may have left one with an earlier content.
    run_firn($config, ['snapshot', 'delete', $snapshot, '--yes'], ignored_code => 'not_found');
    run_firn($config, ['snapshot', 'create', $snapshot]);
    return rename_image($config, $storage_id, $name, $base_name);
}

# A clone survives the deletion of its parent, so its name does not refer to it.
sub clone_image ($class, $config, $storage_id, $name, $guest_id, $snapshot = undef) {
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    die "a linked clone needs a template or a snapshot, not '$name'\n" if $source !~ /@/;
    my $clone_name = $class->find_free_diskname($storage_id, $config, $guest_id);
    run_firn($config, ['volume', 'clone', $source, get_volume_name($storage_id, $clone_name),
        get_project_option($config)]);
    return $clone_name;
}

sub activate_volume ($class, $storage_id, $config, $name, $snapshot = undef, @) {
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    my $takeover_seconds = $config->{'firn-takeover-after'} // $class->properties()->{'firn-takeover-after'}{default};
    my $attachment = run_firn($config, $source =~ /@/
        ? ['volume', 'attach', $source, '--max-connections', $SNAPSHOT_CONNECTION_COUNT_MAX]
        : ['volume', 'activate', $source, get_guest_option($name), '--takeover-after', "${takeover_seconds}s",
            is_cloud_init($name) ? ('--export-alias', $source) : ()]);
    replace_link($attachment->{uri}, "$LINK_DIRECTORY/$source.uri");
    replace_link($attachment->{socket_path}, "$LINK_DIRECTORY/$source.sock") if is_cloud_init($name);
    return 1;
}

sub deactivate_volume ($class, $storage_id, $config, $name, $snapshot = undef, @) {
    # Another task may have activated a template without having opened it yet.
    return 1 if $name =~ /^base-/;
    deactivate_source($config, get_export_source($storage_id, $name, $snapshot || undef));
    return 1;
}

# The URI of an active volume names its attachment, so a guest that has lost writes never reaches a
# later one. Only the writer of a cloud-init image asks before the activation, and gets a link.
sub path ($class, $config, $name, $storage_id, $snapshot = undef) {
    my ($type, undef, $guest_id) = $class->parse_volname($name);
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    my ($uri) = (read_uri($source) // '') =~ /^(.+)\z/;
    $uri = undef if $uri && is_cloud_init($name);
    $uri //= "nbd+unix:///$source?socket=$LINK_DIRECTORY/$source.sock";
    return wantarray ? ($uri, $guest_id, $type) : $uri;
}

my sub parse_uri ($source) {
    my @parts = (read_uri($source) // '') =~ m{^nbd\+unix:///(.+)\?socket=(.+)\z}
        or die "volume '$source' is not active on this node\n";
    return map { s/%([[:xdigit:]]{2})/chr hex $1/ger } @parts;
}

sub qemu_blockdev_options ($class, $config, $storage_id, $name, $machine_version = undef, $options = {}) {
    my ($export, $socket) = parse_uri(get_export_source($storage_id, $name, $options->{'snapshot-name'}));
    return {
        driver => 'nbd',
        server => { type => 'unix', path => $socket },
        export => $export,
        'reconnect-delay' => $RECONNECT_DELAY_SECONDS,
    };
}

sub map_volume ($class, $storage_id, $config, $name, $snapshot = undef, @) {
    $class->activate_volume($storage_id, $config, $name, $snapshot);
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    return run_firn($config, ['volume', 'map', $source])->{device};
}

sub unmap_volume ($class, $storage_id, $config, $name, $snapshot = undef) {
    deactivate_source($config, get_export_source($storage_id, $name, $snapshot || undef));
    return 1;
}

# QEMU learns the size of an export when it reconnects, which it does for a request.
my sub reconnect_guest ($guest_id, $export) {
    require PVE::QemuServer::Monitor;
    for my $node (PVE::QemuServer::Monitor::mon_cmd($guest_id, 'query-named-block-nodes')->@*) {
        next if $node->{drv} ne 'nbd' || index($node->{file}, $export) < 0;
        PVE::QemuServer::Monitor::mon_cmd($guest_id, 'human-monitor-command',
            'command-line' => qq{qemu-io $node->{'node-name'} "read 0 512"}, timeout => 60);
    }
}

sub volume_resize ($class, $config, $storage_id, $name, $size_bytes, $is_running, $snapshot = undef) {
    die "a snapshot cannot be resized\n" if $snapshot;
    my $volume_name = get_volume_name($storage_id, $name);
    run_firn($config, ['volume', 'resize', $volume_name, '--size', $size_bytes, '--reconnect']);
    reconnect_guest(($class->parse_volname($name))[2], (parse_uri($volume_name))[0]) if $is_running;
    return undef;
}

sub volume_qemu_snapshot_method ($class, @) { return 'storage' }

sub volume_snapshot_needs_fsfreeze { return 1 }

sub volume_snapshot ($class, $config, $storage_id, $name, $snapshot) {
    run_firn($config, ['snapshot', 'create', get_export_source($storage_id, $name, $snapshot)]);
    return undef;
}

sub volume_snapshot_rollback ($class, $config, $storage_id, $name, $snapshot) {
    my $volume_name = get_volume_name($storage_id, $name);
    deactivate_source($config, $volume_name);
    run_firn($config, ['snapshot', 'rollback', "$volume_name\@$snapshot", '--yes']);
    return undef;
}

sub volume_snapshot_delete ($class, $config, $storage_id, $name, $snapshot, @) {
    my $source = get_export_source($storage_id, $name, $snapshot);
    deactivate_source($config, $source);
    run_firn($config, ['volume', 'detach', $source]);
    run_firn($config, ['snapshot', 'delete', $source, '--yes']);
    return undef;
}

sub volume_has_feature ($class, $config, $feature, $storage_id, $name, $snapshot = undef, @) {
    my %features = (
        snapshot => [qw(clone copy snapshot)],
        base => [qw(clone copy sparseinit)],
        current => [qw(copy rename snapshot sparseinit template)],
    );
    my $state = $snapshot ? 'snapshot' : $name =~ /^base-/ ? 'base' : 'current';
    return (any { $_ eq $feature } $features{$state}->@*) ? 1 : undef;
}

sub volume_import_formats ($class, $config, $storage_id, $name, $snapshot, $base_snapshot, $with_snapshots) {
    return $with_snapshots || defined $base_snapshot ? () : ('raw+size');
}

sub volume_export_formats ($class, @arguments) { return $class->volume_import_formats(@arguments) }

my sub check_transfer ($format, $base_snapshot, $with_snapshots) {
    die "Firn transfers only the format raw+size, without snapshots\n"
        if $format ne 'raw+size' || $with_snapshots || defined $base_snapshot;
}

sub volume_export ($class, $config, $storage_id, $file, $name, $format, $snapshot, $base_snapshot, $with_snapshots) {
    check_transfer($format, $base_snapshot, $with_snapshots);
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    $class->activate_volume($storage_id, $config, $name, $snapshot);
    my $uri = read_uri($source);
    my $size = '';
    run_command(['nbdinfo', '--size', $uri], outfunc => sub ($line) { $size = $line });
    PVE::Storage::Plugin::write_common_header($file, $size);
    # nbdcopy would truncate a regular file.
    run_command([['nbdcopy', '--connections=1', $uri, '-'], ['cat']], output => '>&' . fileno($file));
    return undef;
}

sub volume_import ($class, $config, $storage_id, $file, $name, $format, $snapshot, $base_snapshot, $with_snapshots, $may_rename) {
    check_transfer($format, $base_snapshot, $with_snapshots);
    my (undef, undef, $guest_id, undef, undef, $is_base) = $class->parse_volname($name);
    $name =~ s/^base-/vm-/;
    $name = undef if $may_rename && has_volume($config, $storage_id, $name);
    my $size_bytes = PVE::Storage::Plugin::read_common_header($file);
    $name = $class->alloc_image($storage_id, $config, $guest_id, 'raw', $name, ($size_bytes + 1023) / 1024);
    eval {
        $class->activate_volume($storage_id, $config, $name);
        # nbdcopy takes the end of its input for the end of the image, so dd counts the bytes.
        my $copied_bytes = 0;
        local $ENV{LC_ALL} = 'C';
        run_command(
            [['dd', 'bs=1M'], ['nbdcopy', '--connections=1', '-', read_uri(get_volume_name($storage_id, $name))]],
            input => '<&' . fileno($file),
            errfunc => sub ($line) {
                $copied_bytes = $1 if $line =~ /^(\d+) bytes?\b.* copied/;
                warn "$line\n" if $line !~ /^\d/;
            },
        );
        die "the stream has $copied_bytes bytes instead of $size_bytes\n" if $copied_bytes != $size_bytes;
        $class->deactivate_volume($storage_id, $config, $name);
        $name = $class->create_base($storage_id, $config, $name) if $is_base;
        1;
    } or do {
        my $error = $@;
        $class->free_image($storage_id, $config, $name);
        die $error;
    };
    return "$storage_id:$name";
}

1;
