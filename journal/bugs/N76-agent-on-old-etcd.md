# N76: an agent on an old or empty etcd gave up its attachments

Found by an independent tester (a model), upgrade part.

**How it showed.** A starting agent deleted the buffer of a live attachment. A running one never registered again, so no
command reached it.

**Cause.** A record that did not list an attachment was taken as proof of its end. Registration ran only at the start.

**Fix.** Such a buffer is removed only after the disks have confirmed the record. The agent polls the record of each
buffer that it keeps, and resumes the attachment once a rebuild has restored it. It writes its own record again when
that is missing, or is that of an earlier boot at its address.

**Cost.** One read of etcd every 2 s per kept buffer.

**Test.** `test_agent_keeps_and_resumes_the_buffer_of_an_unrecorded_attachment` and
`test_running_agent_registers_in_an_empty_etcd` in `tests/regression/test_old_etcd.py`.
