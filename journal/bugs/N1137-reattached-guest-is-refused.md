# N1137: A running process of a guest with a lost flush is refused by new attachments

**Found by:** An independent tester (a model).

**Symptom:** A process outlived the loss of a flush. Its three volumes were attached anew with `--guest`, and one refused it.

**Cause:** A guest id keeps a loss until the processes that saw the flush have exited or opened the lost volume again, and no other volume of the guest is attached after that.
The other two volumes were attached before the process had opened the lost one. The manual stated only the rule for a process without a guest id.

**Not changed:** Any process of the guest can connect to such an attachment, also one that has not seen the rollback, and the agent does not know them all. The detach is the operator's statement that they have stopped.
The error gives that remedy, and the manual now states the rule: open the lost volume first, and attach the others afterwards.

**Test:** `GuestOrderTest.LossOfADeclaredGuestLastsUntilItsProcessHasReopenedAndOthersAreDetached` shows the refusal and the remedy.
