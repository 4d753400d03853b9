# N1151: moving an attached volume into a project ended its guest's order

**Found by:** an independent tester (a model).

**How it showed.** A volume that was attached with `--guest vm1` was moved into a project, and a second volume of that project was attached for the same guest.
After a power loss the second held commit 100, and the first, which was flushed before it, commit 83.

**Cause.** The groups `guest/PROJECT/ID` and `mapper/PROJECT` take the project at the attach, and `volume set` did not change them.

**Fix.** `volume set` and the API refuse to change the project of an attached volume, in the same compare-and-swap as the change. An attach already fails if the project changes meanwhile.

Regrouping at the reload lost: a guest's volumes move one at a time, so they would be unordered between two moves. Refusing only attachments with a guest lost too:
the record does not show a mapping, and a guest can be declared later.

**Cost.** A move needs a detach.

**Test.** `test_attached_volume_keeps_its_project` in `tests/regression/test_initial_settings.py`.
