# N216: An unexpected exception ended a thread of `firn-libvirt-resume`

**Found by** a developer (a model), from a lead that came from reading the code.

**How it showed.** After one `firn` command without JSON output, the service kept running but never repeated a detach again.

**Cause.** Its loops caught only the hook's own error class.

**Fix.** They log any exception and continue.

**Cost.** None.

**Test.** `tests/regression/test_libvirt_hook.py::test_service_repeats_a_detach_after_an_unexpected_exception`.
