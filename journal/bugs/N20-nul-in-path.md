# N20: An escaped NUL truncates the path of a request

**Found by.** An independent tester (a model), api part.

**Symptom.** `DELETE /volumes/ID%00/snapshots/SNAPSHOT` deleted the volume.

**Cause.** libmicrohttpd decodes the path and passes it as a C string.

**Fix.** A text with `%00` stays encoded, and is then refused as an invalid id or name. A second tester (a model) then
sent the byte itself, which the library accepts. Such a request is recognized by the gap between the end of its target
and its version, and its connection is closed.

**Cost.** None.

**Test.** `tests/regression/test_project_isolation.py::test_nul_does_not_end_the_path`
