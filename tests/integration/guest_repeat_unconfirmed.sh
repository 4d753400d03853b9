#!/bin/sh
# Runs its arguments, a firn command, again while that reports a change that a loss of etcd could
# revert. A server on a slow host can miss the timeout of the confirmation. Other failures are final.
error_path=$(mktemp)
while :; do
  "$@" 2> "$error_path"
  exit_status=$?
  cat "$error_path" >&2
  if [ $exit_status = 0 ] || ! grep -q "could revert .*repeat the command" "$error_path"; then
    rm "$error_path"
    exit $exit_status
  fi
  sleep 1
done
