# etcd client: the JSON gateway through libcurl

## Problem

Debian has no C++ client for etcd. Firn needs four calls, none on the I/O path, from every thread of about
300 processes. An unknown outcome must never be reported as a conflict.

## Options

gRPC needs stubs generated from edited copies of etcd's `.proto` files. The JSON gateway needs only libcurl
and is slower per transaction, which does not matter at a few writes per second. Only the gateway was built.

## Details that matter

- libcurl silently repeats a request when a reused connection closes. A repeated compare-and-swap would
  conflict with itself, so [the pool](etcd-load.md) prevents that. It moves to another endpoint only if no byte
  was sent or the member refused it for lack of a leader.
- A watch starts at the last revision already seen, not the next one. etcd 3.4 can drop a
  deletion event at the compacted revision (https://github.com/etcd-io/etcd/issues/18089; not
  reproduced here). Starting one earlier makes this case a reported compaction, which a test covers.
- The stream stays open between calls, so a change costs one message per watcher and no reconnection.
- A paused member keeps its connections open, so TCP keepalive does not notice it. A watch that is silent for
  30 s makes one linearizable read on its member, and follows within 1 s when other requests change endpoint.
  That read is the only idle request.

## Authentication

etcd 3.4's JSON gateway refuses a client certificate with a common name once authentication is enabled, so the certificate cannot be the identity.
The client fetches a token with a password instead, and generated certificates carry their name as the organization. A refused token is replaced
once per request, which is safe for a transaction too, because it had no effect. A refused watch does not say why, so a read precedes each new one.
Dropping the token at every failed watch would make each thread of a fleet cost etcd a password hash after any outage.
