"""Measurements of a cluster on separate hosts. See docs/scaling.md."""
