# N20: An escaped NUL truncates the path of a request

**Found by.** An independent tester (a model), api part.

**Symptom.** `DELETE /volumes/ID%00/snapshots/SNAPSHOT` deleted the volume.

**Cause.** libmicrohttpd decodes the path and passes it as a C string.

**Fix.** A text with `%00` stays encoded, and is then refused as an invalid id or name.

**Cost.** None.

**Test.** `tests/regression/test_project_isolation.py::test_escaped_nul_does_not_end_the_path`
