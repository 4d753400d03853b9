"""A soak test that mixes faults with every volume and cluster operation."""
