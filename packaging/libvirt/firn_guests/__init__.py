"""The libvirt hook and `firn-libvirt-resume`. command_line.py describes both."""
