# N5: an import that a repetition had replaced overwrote later writes

**Found by** an independent tester (a model), backup part.

**How it showed.** An import waited for a dead agent, and was repeated on another. A guest then wrote to the volume. When the first
agent returned, the first command attached the complete volume and wrote the old image over the saved writes.

**Cause.** Only an incomplete import restricts which transfer may attach. The command checked that the import was its own when it
began and when it completed, but not between its attach and its writes, and the agent let any transfer write.

**Fix.** The agent accepts a chunk only on an attachment that was claimed while the volume was waiting for that very import. The
command also checks the record after its attach, which protects against an agent of an earlier release: any import that begins later
ends that attachment. A replaced command no longer advises to repeat it or to delete the volume.

**Cost.** None. The replaced command still attaches a detached volume for a moment, without writing.

**Test.** `tests/regression/test_superseded_import.py`.
