# N323: a drain or a replacement left one server in every column

Found by an independent tester (a model), core part.

**Symptom.** After one of five servers was drained, or one of four replaced, up to 5 of 16 volumes had one server in every column. When it failed, writes were saved on two copies.

**Cause.** Drains and repairs accept such a dependency if every target adds one, and nothing removed it later.

**Fix.** Once a minute the move scheduler looks for such servers in volumes whose members are all usable. It moves one column off each, to a disk that adds no other dependency.

**Cost.** One column is copied per dependency, also with rebalancing off. The dependency lasts until that copy ends, or while no disk has room. Two or three columns on four servers always have one.

**Test.** `RepairPlacementTest.DrainLeavesEveryVolumeAColumnWithoutEachServer` and `EmptiedFourthServerReceivesColumnsOfEveryVolume`.

The first version moved three of a volume's four columns to the single disk of a fourth server, which halved its capacity, as an independent tester (a model) showed.
A target now gets no more columns of the volume than another disk has, so such a volume keeps a dependency, and the controller plans in vain once a minute.
`SingleDiskOfAFourthServerReceivesNoMoreColumnsThanOtherDisks` tests that.
