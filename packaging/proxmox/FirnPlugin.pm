# The Proxmox VE storage type `firn`. Each method is one or a few `firn` commands; see docs/proxmox.md.
package PVE::Storage::Custom::FirnPlugin;

use v5.36;

use File::Basename qw(dirname);
use File::Path qw(make_path);
use JSON::PP qw(decode_json);
use List::Util qw(any first min);
use POSIX qw(ceil);
use PVE::Cluster;
use PVE::INotify;
use PVE::Tools qw(run_command);
use Time::HiRes qw(clock_gettime sleep CLOCK_MONOTONIC);

use base qw(PVE::Storage::Plugin);

my $API_VERSION_MAX = 17;
# A template is this snapshot of its volume, so that any number of nodes can read it.
my $TEMPLATE_SNAPSHOT = '__base__';
my $SNAPSHOT_CONNECTION_COUNT_MAX = 64;
my $RECONNECT_DELAY_SECONDS = 600;
my $RETRY_TIMEOUT_SECONDS = 30;
my $RETRY_INTERVAL_SECONDS = 0.1;
# The label of a volume that names the attachment which its guest received last, and a migration's source.
my $ATTACHMENT_LABEL = 'proxmox-attachment';
# The label with the id of a hibernation, an attachment that ended with its content, and the generation
# of the last activation. It is $CHANGED_LABEL_VALUE from a write during a hibernation until the next boot.
my $HIBERNATION_LABEL = 'proxmox-hibernation';
my $CHANGED_LABEL_VALUE = 'changed';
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
        # The HA manager can restart a guest 50 s after the watchdog has reset its node.
        'firn-takeover-after' => {
            description => 'Seconds of silence after which a node loses its volumes to a start elsewhere',
            type => 'integer',
            minimum => 0,
            default => 30,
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

# Returns whether `condition` has become true within $RETRY_TIMEOUT_SECONDS.
my sub wait_until ($condition) {
    my $deadline = clock_gettime(CLOCK_MONOTONIC) + $RETRY_TIMEOUT_SECONDS;
    until ($condition->()) {
        return 0 if clock_gettime(CLOCK_MONOTONIC) > $deadline;
        sleep $RETRY_INTERVAL_SECONDS;
    }
    return 1;
}

# Returns the JSON document. Dies with Firn's message, unless the error has the code `ignored_code`.
# With `retries`, waits for a client to disconnect or a daemon to return.
my sub run_firn ($config, $arguments, %options) {
    my ($status, $document);
    wait_until(sub {
        my $output = '';
        $status = run_command(
            build_command($config, '--json', @$arguments),
            outfunc => sub ($line) { $output .= $line },
            errfunc => sub ($line) { },
            noerr => 1,
        );
        my ($untainted) = $output =~ /^(.+)\z/s or die "firn @$arguments: exit status $status\n";
        $document = decode_json($untainted);
        return $status == 0 || !$options{retries} || $document->{code} !~ /^(?:busy|conflict|timeout|unavailable)\z/;
    });
    return $document if $status == 0;
    return undef if $document->{code} eq ($options{ignored_code} // '');
    die "firn: $document->{error}\n";
}

my sub get_volume_status ($config, $volume_name) {
    my $status = run_firn($config, ['volume', 'status', $volume_name]);
    die "etcd has not returned the record of volume '$volume_name'; repeat the command\n"
        if !$status->{restorable_attachments};
    return $status;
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

# Proxmox asks for the path of these volumes before it activates them.
my sub has_constant_path ($name) { return is_cloud_init($name) || scalar $name =~ /^vm-\d+-state-/ }

my sub get_owner_id ($name) { return (__PACKAGE__->parse_volname($name))[2] }

my sub get_guest_name ($name) { return 'pve-' . get_owner_id($name) }

# Returns the configuration of the VM that owns the disk `name`, which is empty without such a VM.
my sub load_owner_config ($name) {
    my $owner_id = get_owner_id($name);
    my sub load_config {
        my $owner = PVE::Cluster::get_vmlist()->{ids}{$owner_id};
        return {} if !$owner || $owner->{type} ne 'qemu';
        require PVE::QemuConfig;
        my $vm_config = PVE::QemuConfig->load_config($owner_id, $owner->{node});
        my $modification_time = (stat PVE::QemuConfig->config_file($owner_id, $owner->{node}))[9]
            // die "cannot stat the configuration of VM $owner_id: $!\n";
        return { %$vm_config, modification_time => $modification_time, node => $owner->{node} };
    }
    # The cached list of VMs is outdated on the source of a migration, which has moved the file.
    return eval { load_config() } // do { PVE::Cluster::cfs_update(); load_config() };
}

# Returns whether the VM or container that owns the disk `name` exists, and does not run on this node.
my sub is_owner_stopped ($name) {
    my $owner_id = get_owner_id($name);
    my $owner = PVE::Cluster::get_vmlist()->{ids}{$owner_id} or return 0;
    if ($owner->{type} eq 'lxc') {
        require PVE::LXC;
        return !PVE::LXC::check_running($owner_id);
    }
    require PVE::QemuServer::Helpers;
    return !PVE::QemuServer::Helpers::vm_running_locally($owner_id);
}

# Returns the names of the disks of `storage_id` that the options `keys` of a VM refer to.
my sub list_disk_names ($vm_config, $storage_id, @keys) {
    return map { ($vm_config->{$_} // '') =~ /(?:^|,)(?:file=|volume=)?\Q$storage_id\E:(vm-\d+-[\w.-]+)/a } @keys;
}

# Returns the disks on which the memory of a hibernated VM depends. Each start rewrites cloud-init.
my sub list_hibernated_disks ($vm_config, $storage_id) {
    return () if !$vm_config->{vmstate};
    my @keys = grep { /^(?:ide|sata|scsi|virtio|efidisk|tpmstate)\d+\z/ } keys %$vm_config;
    push @keys, 'vmstate' if ($vm_config->{lock} // '') ne 'suspending';
    return grep { !is_cloud_init($_) } list_disk_names($vm_config, $storage_id, @keys);
}

my sub get_project_option ($config) {
    return $config->{'firn-project'} ? ('--project', $config->{'firn-project'}) : ();
}

# Returns the URI of this node's attachment of `source`, as the last activation recorded it.
my sub read_uri ($source) { return readlink "$LINK_DIRECTORY/$source.uri" }

my sub read_attachment_id ($source) { return ((read_uri($source) // '') =~ /([[:xdigit:]]+)\.sock\z/)[0] // '' }

my sub replace_link ($target, $path) {
    make_path(dirname($path));
    symlink($target, "$path.$$") && rename("$path.$$", $path) or die "cannot create $path: $!\n";
}

my sub deactivate_source ($config, $source, %options) {
    my $outcome = run_firn($config, ['volume', 'deactivate', $source], %options);
    warn "firn: the attachment of '$source' was lost with its undurable writes\n" if $outcome->{was_lost};
    unlink "$LINK_DIRECTORY/$source.uri", "$LINK_DIRECTORY/$source.sock";
}

# Ends the attachments of other nodes. Dies if one has a client, or belongs to another guest.
# Proxmox leaves the disks of a stopped VM active, also when it moves that VM to another node.
my sub end_remote_attachments ($config, $storage_id, $name) {
    my $volume_name = get_volume_name($storage_id, $name);
    my $status = get_volume_status($config, $volume_name);
    die "volume '$volume_name' is attached to agent '$status->{agent}', but not for this guest\n"
        if $status->{state} eq 'attached' && ($status->{guest} // '') ne get_guest_name($name);
    for my $id (grep { $_ && $_ ne read_attachment_id($volume_name) } $status->@{qw(incoming_attachment_id attachment_id)}) {
        run_firn($config, ['volume', 'detach', $volume_name, '--attachment', $id]);
    }
}

my sub end_all_attachments ($config, $storage_id, $name) {
    deactivate_source($config, get_volume_name($storage_id, $name));
    end_remote_attachments($config, $storage_id, $name);
}

my sub set_labels ($config, $volume_name, %labels) {
    return if !%labels;
    run_firn($config, ['volume', 'set', $volume_name,
        map { defined $labels{$_} ? ('--label', "$_=$labels{$_}") : ('--remove-label', $_) } sort keys %labels]);
}

# Returns the id of the hibernation, if a later write to the disk `name` invalidates the memory.
# A resume that fails may have rewritten the TPM state and the UEFI variables.
my sub get_hibernation_id ($config, $storage_id, $name, $vm_config) {
    return undef if ($vm_config->{lock} // '') eq 'suspending';
    return undef if any { $_ eq $name } list_disk_names($vm_config, $storage_id, qw(tpmstate0 efidisk0));
    # Each hibernation allocates a new volume. On another storage, the plugin cannot identify it.
    my ($state_name) = list_disk_names($vm_config, $storage_id, 'vmstate');
    my $state = $state_name
        && run_firn($config, ['volume', 'status', get_volume_name($storage_id, $state_name)], ignored_code => 'not_found');
    return $state ? $state->{id} // die "etcd has not returned the record of volume '$state->{name}'; repeat the command\n"
        : $vm_config->{modification_time};
}

# Returns the attachment id and the generation that an activation during this hibernation has recorded.
my sub parse_hibernation_label ($status, $hibernation_id) {
    return () if !$hibernation_id;
    return ($status->{labels}{$HIBERNATION_LABEL} // '') =~ /^$hibernation_id\.(\w+)\.(\d+)\z/a;
}

my sub has_written ($status) { return $status->{written_bytes} || $status->{zeroed_bytes} }

my sub is_marked_changed ($status) { return ($status->{labels}{$HIBERNATION_LABEL} // '') eq $CHANGED_LABEL_VALUE }

# Must precede the end of the attachment in `status`, which would complete a pending migration.
my sub cancel_failed_migration ($config, $vm_config, $status) {
    # A migration holds its lock until it has failed, or has moved the VM to the destination.
    return if !$status->{incoming_attachment_id} || ($vm_config->{lock} // '') eq 'migrate'
        || ($vm_config->{node} // '') ne PVE::INotify::nodename();
    run_firn($config, ['volume', 'detach', $status->{name}, '--force', '--attachment', $status->{incoming_attachment_id}]);
}

# An attachment ends as restorable only if the guest's other disks have saved their flushes.
my sub prepare_hibernated_detach ($config, $storage_id, $name, $vm_config, $status) {
    my @names = list_hibernated_disks($vm_config, $storage_id);
    return if !any { $_ eq $name } @names;
    my $hibernation_id = get_hibernation_id($config, $storage_id, $name, $vm_config);
    my ($verified_id) = parse_hibernation_label($status, $hibernation_id);
    # Without `verified_id` this is the VM's own attachment, to which a client may have connected
    # without the plugin. `modification_time` is rounded down to seconds.
    if ($hibernation_id && has_written($status)
        && ($verified_id || $status->{last_write_unix_seconds} > $vm_config->{modification_time} + 1)) {
        set_labels($config, $status->{name}, $HIBERNATION_LABEL => $CHANGED_LABEL_VALUE);
    }
    for my $source (grep { read_uri($_) } map { get_volume_name($storage_id, $_) } @names) {
        run_firn($config, ['volume', 'sync', $source], ignored_code => 'conflict');
    }
}

# Dies unless a disk of a hibernated VM has the content that the VM last saw. Returns its status, and
# the value of $HIBERNATION_LABEL without the generation, if the next attachment needs one.
my sub check_hibernated_disk ($config, $storage_id, $name, $vm_config) {
    my $volume_name = get_volume_name($storage_id, $name);
    my $owner_id = get_owner_id($name);
    my $refusal = "volume '$volume_name' may have lost writes or changed since VM $owner_id was hibernated; "
        . "discard its memory with `qm set $owner_id --delete vmstate`, and start it again\n";
    my $hibernation_id = get_hibernation_id($config, $storage_id, $name, $vm_config);
    my $status = get_volume_status($config, $volume_name);
    die $refusal if is_marked_changed($status);
    my ($verified_id, $verified_generation) = parse_hibernation_label($status, $hibernation_id);
    if ($status->{state} eq 'attached') {
        if ($status->{attachment_id} eq read_attachment_id($volume_name)) {
            return $status if !$hibernation_id || !is_owner_stopped($name);
            # A restart of the agent takes a generation, and resets the counters of writes.
            return $status if $verified_id && $status->{generation} == $verified_generation
                && !$status->{status_error} && !has_written($status);
            # No other VM may write through the attachment that the hibernation has left active.
            prepare_hibernated_detach($config, $storage_id, $name, $vm_config, $status);
        }
        cancel_failed_migration($config, $vm_config, $status);
        # Unlike a takeover, this fails if the attachment cannot save its writes.
        run_firn($config, ['volume', 'detach', $volume_name, '--attachment', $status->{attachment_id}]);
        $status = get_volume_status($config, $volume_name);
    }
    if ($status->{status_error} || $status->{state} eq 'attached') {
        die "cannot tell whether volume '$volume_name' has changed since VM $owner_id was hibernated: "
            . ($status->{status_error} // 'it is attached') . "; repeat the command\n";
    }
    # Release 0.2.0 set no label.
    my @received_ids = split /\./, $status->{labels}{$ATTACHMENT_LABEL} // $status->{last_attachment_id} // '';
    my %is_restorable = map { $_->{attachment_id} => 1 } $status->{restorable_attachments}->@*;
    my $saved_id = first { $is_restorable{$_} } @received_ids;
    die $refusal if is_marked_changed($status) || !$saved_id || ($verified_id && !$is_restorable{$verified_id});
    # The next attachment may serve another VM. Its first write makes `saved_id` unrestorable.
    return ($status, $hibernation_id && "$hibernation_id.$saved_id");
}

# Whatever may change a volume takes a generation, so none may lie between `status` and `attachment`.
my sub is_direct_successor ($status, $attachment) {
    return $status->{state} eq 'attached'
        ? $attachment->{attachment_id} eq $status->{attachment_id}
        : $attachment->{generation} == $status->{generation} + 1;
}

my sub prepare_deactivation ($config, $storage_id, $name) {
    my $volume_name = get_volume_name($storage_id, $name);
    my $attachment_id = read_attachment_id($volume_name) or return;
    my $status = run_firn($config, ['volume', 'status', $volume_name], ignored_code => 'not_found') or return;
    return if $attachment_id ne ($status->{attachment_id} // '');
    my $vm_config = load_owner_config($name);
    cancel_failed_migration($config, $vm_config, $status);
    prepare_hibernated_detach($config, $storage_id, $name, $vm_config, $status);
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
        '--size', ceil($size_kib) * 1024, get_project_option($config)]);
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
    end_all_attachments($config, $storage_id, $name);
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
    end_all_attachments($config, $storage_id, $name);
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

my sub activate_disk ($config, $storage_id, $name) {
    my $volume_name = get_volume_name($storage_id, $name);
    my $vm_config = load_owner_config($name);
    my $is_hibernated = any { $_ eq $name } list_hibernated_disks($vm_config, $storage_id);
    my ($checked_status, $verification) = $is_hibernated ? check_hibernated_disk($config, $storage_id, $name, $vm_config) : ();
    # Any VM can name this disk. Proxmox sets the variable for a start on a migration's destination.
    my $is_migration = $ENV{PVE_MIGRATED_FROM} && ($vm_config->{lock} // '') eq 'migrate';
    # Proxmox opens these again while the VM runs, to regenerate or to back up the content.
    my $is_opened_twice = is_cloud_init($name) || any { $_ eq $name } list_disk_names($vm_config, $storage_id, 'tpmstate0');
    my $takeover_seconds = $config->{'firn-takeover-after'} // properties()->{'firn-takeover-after'}{default};
    my $attachment = run_firn($config, ['volume', 'activate', $volume_name,
        '--guest', get_guest_name($name),
        '--takeover-after', "${takeover_seconds}s",
        $is_migration ? () : '--no-migration',
        $is_opened_twice ? ('--max-connections', 2) : (),
        has_constant_path($name) ? ('--export-alias', $volume_name) : ()]);
    if ($is_hibernated && !is_direct_successor($checked_status, $attachment)) {
        deactivate_source($config, $volume_name);
        die "another command has opened volume '$volume_name' during its activation; repeat the command\n";
    }
    my $status = get_volume_status($config, $volume_name);
    my %labels;
    if ($attachment->{attachment_id} ne read_attachment_id($volume_name)) {
        # The VM keeps the attachment of the source if its migration fails.
        my @source_ids = $is_migration ? $status->{attachment_id} // () : ();
        $labels{$ATTACHMENT_LABEL} = join '.', $attachment->{attachment_id}, @source_ids;
    }
    $labels{$HIBERNATION_LABEL} = "$verification.$attachment->{generation}" if $verification;
    $labels{$HIBERNATION_LABEL} = undef if !$is_hibernated && is_marked_changed($status);
    set_labels($config, $volume_name, %labels);
    return $attachment;
}

sub activate_volume ($class, $storage_id, $config, $name, $snapshot = undef, @) {
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    my $attachment = $source =~ /@/
        ? run_firn($config, ['volume', 'attach', $source, '--max-connections', $SNAPSHOT_CONNECTION_COUNT_MAX])
        : activate_disk($config, $storage_id, $name);
    replace_link($attachment->{uri}, "$LINK_DIRECTORY/$source.uri");
    replace_link($attachment->{socket_path}, "$LINK_DIRECTORY/$source.sock") if has_constant_path($name);
    return 1;
}

sub deactivate_volume ($class, $storage_id, $config, $name, $snapshot = undef, @) {
    # Another task may have activated a template without having opened it yet.
    return 1 if $name =~ /^base-/;
    prepare_deactivation($config, $storage_id, $name) if !$snapshot;
    # Proxmox calls this once, and after a failed migration or a snapshot with RAM before QEMU has
    # closed the disk.
    deactivate_source($config, get_export_source($storage_id, $name, $snapshot || undef), retries => 1);
    return 1;
}

# The URI of an active volume names its attachment, so a guest that has lost writes never reaches a
# later one. A caller that asks before the activation gets a link.
sub path ($class, $config, $name, $storage_id, $snapshot = undef) {
    my ($type, undef, $guest_id) = $class->parse_volname($name);
    my $source = get_export_source($storage_id, $name, $snapshot || undef);
    my ($uri) = (read_uri($source) // '') =~ /^(.+)\z/;
    $uri = undef if $uri && has_constant_path($name);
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
    my @guest_option = $source =~ /@/ ? () : ('--guest', get_guest_name($name));
    return run_firn($config, ['volume', 'map', $source, @guest_option])->{device};
}

sub unmap_volume ($class, $storage_id, $config, $name, $snapshot = undef) {
    deactivate_source($config, get_export_source($storage_id, $name, $snapshot || undef));
    return 1;
}

my sub run_monitor_command ($guest_id, $command, %arguments) {
    require PVE::QemuServer::Monitor;
    return PVE::QemuServer::Monitor::mon_cmd($guest_id, $command, %arguments, timeout => 60);
}

# QEMU learns the size of an export when it reconnects, which it does for a request.
my sub reconnect_guest ($guest_id, $export) {
    for my $node (run_monitor_command($guest_id, 'query-named-block-nodes')->@*) {
        next if $node->{drv} ne 'nbd' || index($node->{file}, $export) < 0;
        run_monitor_command($guest_id, 'human-monitor-command',
            'command-line' => qq{qemu-io $node->{'node-name'} "read 0 512"});
    }
}

# Returns the id of the `-drive` that has opened `export`, if any. A `-blockdev` has no such id.
my sub find_drive_id ($guest_id, $export) {
    my @drives = run_monitor_command($guest_id, 'query-block')->@*;
    return first { $_ } map { $_->{device} } grep { index($_->{inserted}{file} // '', $export) >= 0 } @drives;
}

sub volume_resize ($class, $config, $storage_id, $name, $size_bytes, $is_running, $snapshot = undef) {
    die "a snapshot cannot be resized\n" if $snapshot;
    my $volume_name = get_volume_name($storage_id, $name);
    my @command = ('volume', 'resize', $volume_name, '--size', $size_bytes);
    my $guest_id = get_owner_id($name);
    my ($export) = $is_running ? parse_uri($volume_name) : ();
    my $drive_id = $is_running && find_drive_id($guest_id, $export);
    if (!$drive_id) {
        run_firn($config, [@command, '--reconnect']);
        reconnect_guest($guest_id, $export) if $is_running;
        return undef;
    }
    # Below machine version 10.0, QEMU fails requests until it has reconnected, so the VM must issue
    # none. A refusal of the size precedes the pause.
    run_firn($config, \@command);
    my $was_running = run_monitor_command($guest_id, 'query-status')->{running};
    run_monitor_command($guest_id, 'stop') if $was_running;
    eval {
        run_firn($config, [@command, '--reconnect'], retries => 1);
        wait_until(sub {
            reconnect_guest($guest_id, $export);
            return eval { run_monitor_command($guest_id, 'block_resize', device => $drive_id, size => int($size_bytes)); 1 };
        });
    } or die "VM $guest_id stays paused, because disk '$name' may be disconnected; `qm resume` continues it: $@";
    run_monitor_command($guest_id, 'cont') if $was_running;
    return undef;
}

sub volume_qemu_snapshot_method ($class, @) { return 'storage' }

sub volume_snapshot_needs_fsfreeze { return 1 }

sub volume_snapshot ($class, $config, $storage_id, $name, $snapshot) {
    run_firn($config, ['snapshot', 'create', get_export_source($storage_id, $name, $snapshot)]);
    return undef;
}

# Proxmox calls this for each disk before it stops the VM and changes the first, and undoes nothing.
sub volume_rollback_is_possible ($class, $config, $storage_id, $name, $snapshot, @) {
    my $volume_name = get_volume_name($storage_id, $name);
    die "snapshot '$volume_name\@$snapshot' does not exist\n"
        if !any { $_->{name} eq $snapshot } run_firn($config, ['snapshot', 'list', $volume_name, '--brief'])->@*;
    deactivate_source($config, $volume_name) if is_owner_stopped($name);
    end_remote_attachments($config, $storage_id, $name);
    return 1;
}

sub volume_snapshot_rollback ($class, $config, $storage_id, $name, $snapshot) {
    my $volume_name = get_volume_name($storage_id, $name);
    end_all_attachments($config, $storage_id, $name);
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
    $name = $class->alloc_image($storage_id, $config, $guest_id, 'raw', $name, $size_bytes / 1024);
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
