"""Measurements of a cluster on separate hosts. See docs/internals/bench.md."""
