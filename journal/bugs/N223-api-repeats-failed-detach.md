# N223: The API turned a failed detach into a success

**Found by** an independent tester (a model), review part.

**How it showed.** While a `DELETE` waited for a silent agent, the volume was attached elsewhere and a setting changed. The request returned 200 instead of 409, and a flushed write was gone.

**Cause.** The API repeats a conflict after any change of settings, in case the volume was renamed. The repetition found that the attachment had ended.

**Fix.** The conflict of a detach of an attached volume is not repeated.

**Cost.** None known.

**Test.** `tests/regression/test_forced_attach.py::test_api_detach_fails_if_its_attachment_is_fenced_and_a_setting_changes`.
