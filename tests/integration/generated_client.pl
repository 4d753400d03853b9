# Calls every operation through a client that OpenAPI::Client generates from the served document, and
# validates each response against that document.
#
# Usage: API_URL=... API_TOKEN=... MOJO_CA_FILE=... perl generated_client.pl DOCUMENT AGENT
use Mojo::Base -strict, -signatures;
use JSON::Validator::Schema::OpenAPIv3;
use Mojo::JSON qw(true);
use OpenAPI::Client;

my ($document_path, $agent) = @ARGV;
my $client = OpenAPI::Client->new("file://$document_path", base_url => $ENV{API_URL});
my $schema = JSON::Validator::Schema::OpenAPIv3->new("file://$document_path");
die "invalid document: @{$schema->errors}" if @{$schema->errors};
$client->ua->inactivity_timeout(120)->on(
  start => sub ($, $transaction) { $transaction->req->headers->authorization("Bearer $ENV{API_TOKEN}") });
my %routes = map { $_->{operation_id} => $_ } $schema->routes->each;
my %uncalled_ids = %routes;

sub call_operation ($id, $parameters = {}, $body = undef) {
  my $response = $client->$id({%$parameters}, $body ? (json => $body) : ())->result;
  die "$id: ", $response->body unless $response->is_success;
  my @errors = $schema->validate_response([$routes{$id}{method}, $routes{$id}{path}, 200],
    {body => sub { +{exists => 1, value => $response->json, content_type => 'application/json'} }});
  die "$id: @errors" if @errors;
  delete $uncalled_ids{$id};
  return $response->json;
}

my %project = (project_name => 'generated');
call_operation('getHealth');
call_operation('putProject', \%project, {quota_bytes => 1 << 30});
my %volume = (volume_id =>
  call_operation('createVolume', {}, {name => 'parent', size_bytes => 1 << 20, project => 'generated'})->{id});
call_operation('updateVolume', \%volume, {shared => true, labels => {os => 'debian'}});
call_operation('resizeVolume', \%volume, {size_bytes => 2 << 20});
my %attachment = (%volume,
  attachment_id => call_operation('attachVolume', \%volume, {agent => $agent})->{attachment_id});
call_operation('syncVolume', \%attachment);
my $snapshot_id = call_operation('createSnapshot', \%volume, {name => 'base'})->{id};
my %snapshot = (%volume, snapshot_id => $snapshot_id);
call_operation('createSnapshotGroup', {}, {name => 'group', volume_ids => [$volume{volume_id}]});
call_operation($_) for qw(listProjects listImages listVolumes);
call_operation('getProject', \%project);
call_operation('listSnapshots', {%volume, usage => 'true'});
call_operation('detachVolume', \%attachment);
call_operation('rollBackVolume', \%snapshot,
  {last_attachment_id => call_operation('getVolume', \%volume)->{last_attachment_id}});
call_operation('enableMirror', {}, {site => 'remote', volume_ids => [$volume{volume_id}], interval_seconds => 1});
call_operation($_, \%volume, {revision => call_operation('getMirror', \%volume)->{revision}})
  for qw(demoteMirror promoteMirror disableMirror);
my %clone = (volume_id => call_operation('createVolume', {}, {name => 'child', source => \%snapshot})->{id});
call_operation('renameVolume', \%volume, {name => 'renamed-parent'});
call_operation('flattenVolume', \%clone);
call_operation('deleteSnapshot', \%snapshot);
call_operation('deleteVolume', $_) for \%clone, \%volume;
call_operation('deleteProject', \%project);
die "operations without a call: @{[sort keys %uncalled_ids]}" if %uncalled_ids;
